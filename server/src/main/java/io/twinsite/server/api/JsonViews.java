package io.twinsite.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.ExpiryTimes;
import io.twinsite.protocol.http.MetadataJson;
import io.twinsite.protocol.http.VectorJson;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.server.conflict.ConflictId;
import java.time.Instant;
import java.util.Base64;
import java.util.Locale;

/** Converts the store's records to the API's JSON documents. */
public final class JsonViews {
    private JsonViews() {}

    static MetadataJson toMetadataJson(Response.Found found) {
        DocumentMetadata metadata = found.document().metadata();
        return new MetadataJson(
                VersionJson.fromVersion(metadata.version()),
                VectorJson.fromVector(metadata.vector()),
                Long.toUnsignedString(found.getVisibleCas()),
                metadata.deleted(),
                found.locked(),
                ExpiryTimes.formatTime(found.document().content()),
                ApiJson.toAttributeValues(found.document().content().userAttributes(), metadata.localAttributes()));
    }

    static ConflictJson toConflictJson(ConflictRecord conflict) {
        Content content = conflict.loserContent();
        ConflictRecord.BodyState bodyState = conflict.bodyState();
        var loser = new ConflictJson.Loser(
                VersionJson.fromVersion(conflict.loserVersion()),
                VectorJson.fromVector(conflict.loserVector()),
                conflict.loserDeleted(),
                bodyState == ConflictRecord.BodyState.PRESENT
                        ? Base64.getEncoder().encodeToString(content.body())
                        : null,
                bodyState == ConflictRecord.BodyState.DISCARDED,
                bodyState == ConflictRecord.BodyState.PENDING,
                Integer.toUnsignedLong(content.flags()),
                ExpiryTimes.formatTime(content),
                ApiJson.toSingleLineAttributeValues(content.userAttributes()),
                bodyState == ConflictRecord.BodyState.NOT_EVALUATED
                        ? JsonNodeFactory.instance.rawValueNode(new RawValue(new String(content.body(), UTF_8)))
                        : null);
        var winner = toWinnerJson(conflict.winnerVersion(), conflict.winnerVector(), conflict.winnerContent());
        return new ConflictJson(
                ConflictId.fromRecord(conflict).toString(),
                conflict.key().getCollection().formatUnlessDefault(),
                conflict.key().decodeText(),
                conflict.lostAt().getName(),
                formatTime(conflict.detectedMillis()),
                conflict.reason().name().toLowerCase(Locale.ROOT),
                loser,
                winner);
    }

    static ConflictJson.Winner toWinnerJson(Version version, VersionVector vector, WinnerContent winner) {
        var versionJson = VersionJson.fromVersion(version);
        var vectorJson = VectorJson.fromVector(vector);
        var bodyState = switch (winner.state()) {
            case PRESENT, DELETED -> ConflictJson.BodyState.PRESENT;
            case NOT_RECORDED -> ConflictJson.BodyState.NOT_RECORDED;
            case UNAVAILABLE -> ConflictJson.BodyState.UNAVAILABLE;
        };
        if (bodyState != ConflictJson.BodyState.PRESENT) {
            return new ConflictJson.Winner(versionJson, vectorJson, bodyState, null, null, null, null, null);
        }
        Content content = winner.content();
        return new ConflictJson.Winner(
                versionJson,
                vectorJson,
                bodyState,
                winner.state() == WinnerContent.State.DELETED,
                Base64.getEncoder().encodeToString(content.body()),
                Integer.toUnsignedLong(content.flags()),
                ExpiryTimes.formatTime(content),
                ApiJson.toSingleLineAttributeValues(content.userAttributes()));
    }

    static String formatTime(long epochMillis) {
        return Instant.ofEpochMilli(epochMillis).toString();
    }
}

package io.twinsite.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.model.Attributes;
import io.twinsite.model.CollectionName;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.ExpiryTimes;
import io.twinsite.protocol.http.VectorJson;
import io.twinsite.protocol.http.VersionJson;
import java.time.Instant;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Converts exported conflict records to the store's. */
final class ExportedConflicts {
    private ExportedConflicts() {}

    /** Returns the exact key, which {@link ConflictJson#key} is only if it is UTF-8. */
    static Key decodeKey(ConflictJson conflict) {
        return new Key(
                CollectionName.parseOrDefault(conflict.collection()),
                Base64.getUrlDecoder()
                        .decode(conflict.id().substring(0, conflict.id().indexOf('.'))));
    }

    /** A body that was pending counts as discarded, because no stream will deliver it. */
    static ConflictRecord toRecord(ConflictJson conflict) {
        ConflictJson.Loser loser = conflict.loser();
        var bodyState = ConflictRecord.BodyState.DISCARDED;
        byte[] body = {};
        if (loser.bodyBase64() != null) {
            bodyState = ConflictRecord.BodyState.PRESENT;
            body = Base64.getDecoder().decode(loser.bodyBase64());
        } else if (loser.request() != null) {
            bodyState = ConflictRecord.BodyState.NOT_EVALUATED;
            body = ApiJson.toBytes(loser.request());
        }
        return new ConflictRecord(
                decodeKey(conflict),
                Site.fromName(conflict.lostAt()),
                Instant.parse(conflict.detectedAt()).toEpochMilli(),
                toVersion(loser.version()),
                toVector(loser.vector()),
                loser.deleted(),
                bodyState,
                toContent(loser.flags(), body, loser.attributes()).withExpiry(ExpiryTimes.parseTime(loser.expiresAt())),
                ConflictRecord.Reason.valueOf(conflict.reason().toUpperCase(Locale.ROOT)),
                toVersion(conflict.winner().version()),
                toVector(conflict.winner().vector()),
                toWinnerContent(conflict.winner()));
    }

    private static WinnerContent toWinnerContent(ConflictJson.Winner winner) {
        return switch (winner.bodyState()) {
            case NOT_RECORDED -> WinnerContent.NOT_RECORDED;
            case UNAVAILABLE -> WinnerContent.UNAVAILABLE;
            case PRESENT ->
                requireNonNull(winner.deleted())
                        ? WinnerContent.DELETED
                        : WinnerContent.of(toContent(
                                        requireNonNull(winner.flags()),
                                        Base64.getDecoder().decode(requireNonNull(winner.bodyBase64())),
                                        requireNonNull(winner.attributes()))
                                .withExpiry(ExpiryTimes.parseTime(winner.expiresAt())));
        };
    }

    private static Content toContent(long flags, byte[] body, Map<String, JsonNode> attributes) {
        var jsonByName = new TreeMap<String, String>();
        attributes.forEach((name, value) -> jsonByName.put(name, new String(ApiJson.toBytes(value), UTF_8)));
        return new Content((int) flags, Content.RAW, body, Attributes.fromMap(jsonByName));
    }

    private static Version toVersion(VersionJson version) {
        return new Version(version.timestamp(), Site.fromName(version.site()));
    }

    private static VersionVector toVector(VectorJson vector) {
        return new VersionVector(vector.east(), vector.west());
    }
}

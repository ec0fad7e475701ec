package io.twinsite.bench;

import static java.util.Objects.requireNonNullElse;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.workload.BodyStamp;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.protocol.http.ConflictFilter;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.VersionJson;
import io.twinsite.tools.Polling;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.api.ConflictQueries;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads both sites' conflict records for a key space. */
final class ConflictLogReader {
    /** The bodies of elided losers follow behind the current data (rule 9), so P5's limit does not apply to them. */
    private static final Duration PENDING_BODY_TIMEOUT = Duration.ofMinutes(10);

    private final ApiClient client;
    private final KeySpace keys;
    private final ConflictFilter filter;
    private final List<Operation> records = new ArrayList<>();

    /** The notes about records that a site lost before the run, which therefore concern none of its writes. */
    private final List<String> initialNotes;

    /** Create it before the first write. A non-null {@code since} excludes the records of earlier runs on the same keys. */
    ConflictLogReader(ApiClient client, KeySpace keys, @Nullable Instant since) {
        this.client = client;
        this.keys = keys;
        this.filter = new ConflictFilter(
                null, null, keys.prefix(), null, since == null ? null : since.toString(), null, true);
        var emptyRange = new ConflictFilter(
                null, null, null, null, null, Instant.EPOCH.plusSeconds(1).toString(), true);
        this.initialNotes =
                new ConflictQueries(client, emptyRange).fetchPage(1, null).notes();
    }

    List<Operation> readRecords() {
        if (!Polling.waitUntil(PENDING_BODY_TIMEOUT, () -> exportRecords().pendingBodyCount() == 0)) {
            throw new ToolException(
                    "conflict records still lack their bodies: timeout=" + Durations.format(PENDING_BODY_TIMEOUT));
        }
        return records;
    }

    private ConflictExportLine.Summary exportRecords() {
        records.clear();
        var request = ApiRequest.get(ApiPaths.CONFLICT_EXPORT).setParameters(filter.toParameters());
        ConflictExportLine.Summary summary = client.streamJsonLines(request, ConflictExportLine.class, this::addRecord)
                .map(ConflictExportLine::summary)
                .orElseThrow(() -> new ToolException("the export of the conflict logs ended without a summary"));
        if (!initialNotes.containsAll(summary.notes())) {
            throw new ToolException("the export of the conflict logs is incomplete: notes=" + summary.notes());
        }
        return summary;
    }

    private void addRecord(ConflictExportLine line) {
        ConflictJson conflict = line.conflict();
        if (conflict != null) {
            records.add(Operation.ofConflictRecord(
                    keys.parseIndex(conflict.key()),
                    Site.fromName(conflict.lostAt()),
                    toVersion(conflict.loser().version()),
                    readBodyId(conflict.key(), conflict.loser()),
                    toVersion(conflict.winner().version())));
        }
    }

    private static long readBodyId(String key, ConflictJson.Loser loser) {
        if (loser.deleted()) {
            return Operation.NO_BODY;
        }
        if (loser.bodyDiscarded()) {
            return Operation.DISCARDED_BODY;
        }
        return BodyStamp.readBodyId(
                Key.of(key), Base64.getDecoder().decode(requireNonNullElse(loser.bodyBase64(), "")));
    }

    private static Version toVersion(VersionJson json) {
        return new Version(json.timestamp(), Site.fromName(json.site()));
    }
}

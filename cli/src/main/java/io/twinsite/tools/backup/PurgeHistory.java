package io.twinsite.tools.backup;

import io.twinsite.protocol.http.ConflictExportLine.PurgedRange;
import io.twinsite.protocol.http.ConflictJson;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The purges that may have followed a backup, collected while the logs are read from the newest to the oldest. A range
 * omits its purge's filter, so a log can hold records inside the ranges that it declares.
 */
final class PurgeHistory {
    enum RecordState {
        NOT_PURGED,
        /** It may have been put back with a time in a later range, or a purge's filter may have excluded it again. */
        UNCERTAIN,
        PURGED
    }

    private final Set<PurgedRange> laterRanges = new HashSet<>();

    /** Call it after the records of the log that declares {@code ranges} have been classified. */
    void addRanges(List<PurgedRange> ranges) {
        laterRanges.addAll(ranges);
    }

    /** {@code ownRanges} are those of the newest log that holds {@code conflict}, which has therefore survived them. */
    RecordState classifyRecord(ConflictJson conflict, List<PurgedRange> ownRanges) {
        List<PurgedRange> ranges = laterRanges.stream()
                .filter(range -> endsAfterRecord(range, conflict) && !ownRanges.contains(range))
                .toList();
        if (ranges.isEmpty()) {
            return RecordState.NOT_PURGED;
        }
        // Overlapping ranges merge, so a later range can cover the record only because it includes an own one.
        return coversRecord(ranges, conflict) && !coversRecord(ownRanges, conflict)
                ? RecordState.PURGED
                : RecordState.UNCERTAIN;
    }

    private static boolean coversRecord(List<PurgedRange> ranges, ConflictJson conflict) {
        return ranges.stream()
                .anyMatch(range -> endsAfterRecord(range, conflict) && !precedesTime(conflict, range.since()));
    }

    private static boolean endsAfterRecord(PurgedRange range, ConflictJson conflict) {
        return range.site().equals(conflict.lostAt()) && precedesTime(conflict, range.until());
    }

    private static boolean precedesTime(ConflictJson conflict, String time) {
        return Instant.parse(conflict.detectedAt()).isBefore(Instant.parse(time));
    }
}

package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of an export: a record, or the summary on the last line. An export without a summary is truncated. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ConflictExportLine(
        @Nullable ConflictJson conflict, @Nullable Summary summary) {
    /**
     * Declares what the export holds and what it lacks.
     *
     * @param complete false if a site was unreachable or may have lost records, or if bodies are in transit; {@code notes}
     *     then says which
     * @param reachedAllPartitions whether the export holds every record that the queried sites still have
     */
    public record Summary(
            boolean complete,
            boolean reachedAllPartitions,
            long conflictCount,
            long discardedBodyCount,
            long pendingBodyCount,
            List<PurgedRange> purgedRanges,
            List<String> notes) {}

    /** Declares that {@code site} purged {@code recordCount} records detected in {@code [since, until)}. */
    public record PurgedRange(String site, String since, String until, long recordCount) {}
}

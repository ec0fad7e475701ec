package io.twinsite.server.conflict;

import io.twinsite.model.ConflictRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Conflict records in position order.
 *
 * @param nextCursor the position through which {@code entries} is complete, or null if no record follows
 */
record ConflictBatch(List<Entry> entries, byte @Nullable [] nextCursor) {
    int countContentBytes() {
        return entries.stream().mapToInt(Entry::contentBytes).sum();
    }

    /** Returns the size of the contents that are not omitted. */
    int countInlineBytes() {
        return entries.stream()
                .mapToInt(entry -> entry.conflict().getContentBytes())
                .sum();
    }

    /**
     * One record.
     *
     * @param contentBytes the size of both contents, which {@code conflict} omits if they are large
     */
    record Entry(byte[] position, ConflictRecord conflict, int contentBytes) {
        boolean lacksContent() {
            return conflict.getContentBytes() != contentBytes;
        }
    }
}

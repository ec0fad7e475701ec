package io.twinsite.server.conflict;

import io.twinsite.model.ConflictRecord;
import java.util.ArrayList;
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

    /** Returns one or more consecutive batches, each with at most {@code maxContentBytes} or a single record. */
    List<ConflictBatch> splitByContentBytes(int maxContentBytes) {
        var slices = new ArrayList<ConflictBatch>();
        var sliceEntries = new ArrayList<Entry>();
        long sliceBytes = 0;
        for (Entry entry : entries) {
            if (!sliceEntries.isEmpty() && sliceBytes + entry.contentBytes() > maxContentBytes) {
                slices.add(
                        new ConflictBatch(sliceEntries, sliceEntries.getLast().position()));
                sliceEntries = new ArrayList<>();
                sliceBytes = 0;
            }
            sliceEntries.add(entry);
            sliceBytes += entry.contentBytes();
        }
        slices.add(new ConflictBatch(sliceEntries, nextCursor));
        return slices;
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

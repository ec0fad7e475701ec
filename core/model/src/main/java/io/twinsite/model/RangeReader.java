package io.twinsite.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads one range of rule 9 a page at a time, so that requests can run between the pages. It elides a large body as soon
 * as it has read the successor, so a range can span many versions of a document of any size.
 */
public final class RangeReader {
    private static final int MIN_LARGE_ENTRY_BYTES = 512 << 10;

    /** The size that a range can reach if its last entry has a body of the maximum size. */
    private static final long MAX_RETAINED_BYTES = MutationRanges.MAX_BYTES + Limits.MAX_BODY_BYTES;

    /** Bounds the time for which the stream sends nothing. */
    private static final long MAX_READ_BYTES = 1L << 30;

    private final MutationRanges.LogReader log;
    private final long firstSequence;
    private final List<Mutation> mutations = new ArrayList<>();
    private final Map<Key, Integer> largePutIndexByKey = new HashMap<>();
    private long readBytes;
    private long retainedBytes;
    private long largePutBytes;
    private boolean hasRejectedEntry;

    public RangeReader(MutationRanges.LogReader log, long firstSequence) {
        this.log = log;
        this.firstSequence = firstSequence;
    }

    public long getFirstSequence() {
        return firstSequence;
    }

    /** Reads about {@code pageBytes} more of an incomplete range, and returns the page's entry count. */
    public int readPage(int pageBytes) {
        List<Mutation> page = log.readMutations(firstSequence + mutations.size(), pageBytes);
        for (int index = 0; index < page.size() && !hasRejectedEntry; index++) {
            hasRejectedEntry = !tryAddEntry(page.get(index));
        }
        return page.size();
    }

    /** Returns whether the range is full or reaches the log's {@code lastSequence}. */
    public boolean isComplete(long lastSequence) {
        return mutations.size() >= MutationRanges.MAX_ENTRY_COUNT
                || readBytes - largePutBytes >= MutationRanges.MAX_BYTES
                || readBytes >= MAX_READ_BYTES
                || hasRejectedEntry
                || firstSequence + mutations.size() > lastSequence;
    }

    public boolean hasLargeBodies() {
        return largePutBytes > 0;
    }

    /** Returns the size of the range with all its bodies. */
    public long getReadBytes() {
        return readBytes;
    }

    /** Returns the size of the large bodies that were elided so far. */
    public long getElidedBytes() {
        return readBytes - retainedBytes;
    }

    public List<Mutation> getMutations() {
        return mutations;
    }

    private boolean tryAddEntry(Mutation entry) {
        int sizeBytes = entry.getSizeBytes();
        Integer previousIndex = largePutIndexByKey.isEmpty() ? null : largePutIndexByKey.remove(entry.key());
        int replacedIndex = previousIndex != null && entry.kind().isWrite() ? previousIndex : -1;
        long newRetainedBytes = retainedBytes
                + sizeBytes
                - (replacedIndex < 0
                        ? 0
                        : mutations.get(replacedIndex).content().getSizeBytes());
        if (newRetainedBytes > MAX_RETAINED_BYTES && !mutations.isEmpty()) {
            return false;
        }
        if (replacedIndex >= 0) {
            mutations.set(replacedIndex, mutations.get(replacedIndex).withoutBody(Mutation.Kind.ELIDED));
        }
        if (entry.kind() == Mutation.Kind.PUT && sizeBytes >= MIN_LARGE_ENTRY_BYTES) {
            largePutIndexByKey.put(entry.key(), mutations.size());
            largePutBytes += sizeBytes;
        }
        mutations.add(entry);
        readBytes += sizeBytes;
        retainedBytes = newRetainedBytes;
        return true;
    }
}

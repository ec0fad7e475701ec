package io.twinsite.model;

import java.util.ArrayList;
import java.util.List;

/** Reads one range of rule 9 a page at a time, so that requests can run between the pages. */
public final class RangeReader {
    private final MutationRanges.LogReader log;
    private final long firstSequence;
    private final List<Mutation> mutations = new ArrayList<>();
    private long sizeBytes;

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
        mutations.addAll(page);
        sizeBytes += MutationRanges.sumSizeBytes(page);
        return page.size();
    }

    /** Returns whether the range is full or reaches the log's {@code lastSequence}. */
    public boolean isComplete(long lastSequence) {
        return mutations.size() >= MutationRanges.MAX_ENTRY_COUNT
                || sizeBytes >= MutationRanges.MAX_BYTES
                || firstSequence + mutations.size() > lastSequence;
    }

    public List<Mutation> getMutations() {
        return mutations;
    }
}

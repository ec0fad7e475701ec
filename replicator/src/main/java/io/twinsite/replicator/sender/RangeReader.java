package io.twinsite.replicator.sender;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
import io.twinsite.replicator.api.ChangeSource;
import io.twinsite.replicator.link.Link;
import java.util.ArrayList;
import java.util.List;

/** Reads one range of rule 9 a page at a time, so that requests can run between the pages. */
final class RangeReader {
    private final ChangeSource source;
    private final long firstSequence;
    private final List<Mutation> mutations = new ArrayList<>();
    private long sizeBytes;

    RangeReader(ChangeSource source, long firstSequence) {
        this.source = source;
        this.firstSequence = firstSequence;
    }

    long getFirstSequence() {
        return firstSequence;
    }

    /** Reads the next page of an incomplete range, and returns its entry count. */
    int readPage() {
        List<Mutation> page = source.readMutations(firstSequence + mutations.size(), Link.FRAME_BYTES);
        mutations.addAll(page);
        sizeBytes += MutationRanges.sumSizeBytes(page);
        return page.size();
    }

    boolean isComplete() {
        return MutationRanges.isFull(mutations.size(), sizeBytes)
                || firstSequence + mutations.size() > source.getLastSequence();
    }

    /** Returns the complete range as a closed batch. */
    List<Mutation> closeRange() {
        return BatchReader.closeBatch(source, mutations);
    }
}

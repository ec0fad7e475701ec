package io.twinsite.partition.document;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a history that may have gone backward from repeating the versions and CAS values that it forgot. Ahead of the
 * wall clock those count upward, so the first change of such a document skips a random distance. A gap at every change
 * would keep a hot document in the future.
 */
final class RestoreGap {
    /** About 17 ms. */
    private static final long MAX_GAP = 1 << 24;

    private final LeaderState state;
    private final long gap;
    private final long inheritedChangeSequence;

    /** The future timestamps of inherited queued writes, which skip nothing. The next new write must. */
    private final Set<Long> replayedTimestamps = new HashSet<>();

    /** Must be created before the leadership's first write. Also advances a hybrid clock that is ahead. */
    RestoreGap(LeaderState state) {
        this.state = state;
        this.gap = state.getLog().isHistoryUnconfirmed()
                ? state.getContext().getRandom().nextLong(1, MAX_GAP)
                : 0;
        this.inheritedChangeSequence = state.getValue(HeaderField.CHANGE_SEQUENCE);
        long timestamp = state.getValue(HeaderField.HYBRID_CLOCK);
        if (timestamp > state.getContext().getWallNanos()) {
            state.setValueLazily(HeaderField.HYBRID_CLOCK, timestamp + gap);
        }
    }

    /** Returns whether cached metadata, whose change sequence may be 0, is not enough for a write. */
    boolean needsChangeSequence(DocumentMetadata cached) {
        return gap != 0 && cached.cas() > state.getContext().getWallNanos();
    }

    long raiseCasFloor(DocumentMetadata current, long floor) {
        return isInherited(current) && floor >= state.getValue(HeaderField.HYBRID_CLOCK) ? floor + gap : floor;
    }

    long raiseTimestampFloor(DocumentMetadata current, long floor) {
        if (gap == 0 || floor <= state.getValue(HeaderField.HYBRID_CLOCK)) {
            return floor;
        }
        if (isInherited(current) || replayedTimestamps.contains(floor)) {
            return floor + gap;
        }
        // If the first change was an import, only the CAS has skipped.
        return current.cas() - floor <= 2 * MAX_GAP ? Math.max(floor, current.cas()) : floor;
    }

    /** Signals that a queued write of an earlier leadership may take {@code timestamp}, without a gap. */
    void recordReplay(long timestamp) {
        if (gap != 0 && timestamp > state.getValue(HeaderField.HYBRID_CLOCK)) {
            replayedTimestamps.add(timestamp);
        }
    }

    private boolean isInherited(DocumentMetadata current) {
        return current.changeSequence() <= inheritedChangeSequence;
    }
}

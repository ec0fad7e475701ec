package io.twinsite.partition.document;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Version;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Keeps a history that may have gone backward from repeating the versions and CAS values that it forgot. Ahead of the
 * wall clock those count upward, so a write skips a random distance if a forgotten one may have followed the same
 * version. A gap at every change would keep a hot document in the future.
 */
final class RestoreGap {
    /** About 17 ms. */
    private static final long MAX_GAP = 1 << 24;

    /** About 66 microseconds. Two sites that follow each other's clocks cannot accumulate such gaps. */
    private static final long MAX_CLOCK_GAP = 1 << 16;

    private static final int MAX_ISSUED_TIMESTAMP_COUNT = 1024;

    private final LeaderState state;
    private final BooleanSupplier mayHaveLostCasValues;
    private final long gap;
    private final long inheritedChangeSequence;

    /** The future timestamps of inherited queued writes, which skip nothing. The next new write must. */
    private final Set<Long> replayedTimestamps = new HashSet<>();

    /** This leadership's latest future timestamps whose CAS is far ahead. An eviction only causes another gap. */
    private final SequencedSet<Long> issuedTimestamps = new LinkedHashSet<>();

    /** Must be created before the leadership's first write. Also advances a hybrid clock that is ahead. */
    RestoreGap(LeaderState state, BooleanSupplier mayHaveLostCasValues) {
        this.state = state;
        this.mayHaveLostCasValues = mayHaveLostCasValues;
        // The first write to a document can come any number of leaderships after the loss.
        this.gap = isRecoveryPending() || state.getValue(HeaderField.HISTORY_LOSS_MILLIS) != 0
                ? state.getContext().getRandom().nextLong(1, MAX_GAP)
                : 0;
        this.inheritedChangeSequence = state.getValue(HeaderField.CHANGE_SEQUENCE);
        long timestamp = state.getValue(HeaderField.HYBRID_CLOCK);
        if (isRecoveryPending() && timestamp > state.getContext().getWallNanos()) {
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
        if (isInherited(current) || replayedTimestamps.contains(floor) || mayHaveReturned(current)) {
            return floor + gap;
        }
        // If the first change was an import, only the CAS has skipped.
        return isCasFarAhead(current) ? floor : Math.max(floor, current.cas());
    }

    /** Signals that a queued write of an earlier leadership may take {@code timestamp}, without a gap. */
    void recordReplay(long timestamp) {
        if (gap != 0 && timestamp > state.getValue(HeaderField.HYBRID_CLOCK)) {
            replayedTimestamps.add(timestamp);
        }
    }

    void recordLocalWrite(DocumentMetadata written) {
        long timestamp = written.version().timestamp();
        if (gap != 0 && isCasFarAhead(written) && timestamp > state.getValue(HeaderField.HYBRID_CLOCK)) {
            issuedTimestamps.add(timestamp);
            if (issuedTimestamps.size() > MAX_ISSUED_TIMESTAMP_COUNT) {
                issuedTimestamps.removeFirst();
            }
        }
    }

    /** Advances a hybrid clock that {@code version} has taken ahead of the wall clock, as it may have before the loss. */
    void recordReplicatedWrite(Version version) {
        long timestamp = version.timestamp();
        if (gap != 0
                && timestamp == state.getValue(HeaderField.HYBRID_CLOCK)
                && timestamp > state.getContext().getWallNanos()
                && isRecoveryPending()) {
            state.setValueLazily(HeaderField.HYBRID_CLOCK, timestamp + gap % MAX_CLOCK_GAP);
        }
    }

    /** Returns whether the forgotten history may have held {@code current}, which has changed in this leadership. */
    private boolean mayHaveReturned(DocumentMetadata current) {
        Version version = current.version();
        boolean isReplicated = version.site() != state.getContext().getSite();
        // A merge raises the CAS of every document, which therefore still marks it after the merge and after imports.
        return isCasFarAhead(current)
                ? !issuedTimestamps.contains(version.timestamp())
                : isReplicated && isRecoveryPending();
    }

    /** Returns whether a loss is possible and unchecked, or its merge has not ended. */
    private boolean isRecoveryPending() {
        return state.mayHaveRegressed() || mayHaveLostCasValues.getAsBoolean();
    }

    private static boolean isCasFarAhead(DocumentMetadata metadata) {
        return metadata.cas() - metadata.version().timestamp() > 2 * MAX_GAP;
    }

    private boolean isInherited(DocumentMetadata current) {
        return current.changeSequence() <= inheritedChangeSequence;
    }
}

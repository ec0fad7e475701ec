package io.twinsite.partition.document;

import io.twinsite.model.Metadata;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Keeps a history that may have gone backward from repeating the versions and CAS values that it forgot. Ahead of the
 * wall clock those count upward, so a write skips a random distance if a forgotten one may have followed the same
 * version. A gap decides the document's next conflict, so it must not recur.
 *
 * <p>A document needs a gap if it is unchanged since the restart, or if its CAS has skipped ahead of its version. The write
 * that adds the gap takes that CAS, so the state of the document shows every later leader that it needs no other.
 */
final class RestoreGap {
    /** About 17 ms. */
    private static final long MAX_GAP = 1 << 24;

    /** Far more than imports add to a CAS between two writes. */
    private static final long MIN_GAP = 1 << 20;

    /** A CAS that leads its version by more came from a wrong clock, and must date no write. */
    private static final long MAX_SKIPPED_CAS_LEAD = TimeUnit.SECONDS.toNanos(30);

    /** About 66 microseconds. Two sites that follow each other's clocks cannot accumulate such gaps. */
    private static final long MAX_CLOCK_GAP = 1 << 16;

    private static final int MAX_ISSUED_TIMESTAMP_COUNT = 1024;

    private final LeaderState state;
    private final BooleanSupplier mayHaveLostCasValues;
    private final long gap;
    private final long inheritedChangeSequence;

    /** False if no loss is known or suspected. A CAS that is ahead has then most likely come from an import. */
    private final boolean usesCasAsMarker;

    /** The future timestamps of inherited queued writes, which skip nothing. The next new write must. */
    private final Set<Long> replayedTimestamps = new HashSet<>();

    /** This leadership's latest future timestamps whose CAS is far ahead. An eviction only causes another gap. */
    private final SequencedSet<Long> issuedTimestamps = new LinkedHashSet<>();

    /** Must be created before the leadership's first write. Also advances a hybrid clock that is ahead. */
    RestoreGap(LeaderState state, BooleanSupplier mayHaveLostCasValues) {
        this.state = state;
        this.mayHaveLostCasValues = mayHaveLostCasValues;
        long timestamp = state.getValue(HeaderField.HYBRID_CLOCK);
        if (state.mayHaveRegressed()) {
            state.setValueLazily(HeaderField.RESTART_CHANGE_SEQUENCE, state.getValue(HeaderField.CHANGE_SEQUENCE));
            state.setValueLazily(HeaderField.RESTART_TIMESTAMP, Math.max(1, timestamp));
        }
        // The first write to a document can come any number of leaderships after the loss.
        this.inheritedChangeSequence =
                state.getValue(isRecoveryPending() ? HeaderField.CHANGE_SEQUENCE : HeaderField.RESTART_CHANGE_SEQUENCE);
        this.usesCasAsMarker = isRecoveryPending() || hasLostHistory();
        this.gap = usesCasAsMarker || inheritedChangeSequence != 0
                ? state.getContext().getRandom().nextLong(MIN_GAP, MAX_GAP)
                : 0;
        if (isRecoveryPending() && timestamp > state.getContext().getWallNanos()) {
            state.setValueLazily(HeaderField.HYBRID_CLOCK, timestamp + gap);
        }
    }

    /** Returns whether cached metadata, whose change sequence may be 0, is not enough for a write. */
    boolean needsChangeSequence(Metadata cached) {
        return gap != 0 && cached.cas() > state.getContext().getWallNanos();
    }

    long raiseCasFloor(Metadata current, long floor) {
        return isInherited(current) && floor >= state.getValue(HeaderField.HYBRID_CLOCK) ? floor + gap : floor;
    }

    /** {@code presentTimestamp} is the timestamp that the present time gives a write to {@code current}. */
    long raiseTimestampFloor(Metadata current, long floor, long presentTimestamp) {
        if (gap == 0
                || floor <= state.getValue(HeaderField.HYBRID_CLOCK)
                || (floor < presentTimestamp && !isRecoveryPending())) {
            return floor;
        }
        long baseTimestamp = canSkipToCas(current) ? Math.max(floor, current.cas()) : floor;
        if (isInherited(current)) {
            return baseTimestamp + gap;
        }
        if (replayedTimestamps.contains(floor) || mayHaveReturned(current)) {
            return Math.max(floor + gap, baseTimestamp);
        }
        // If the first change was an import or a replicated write, only the CAS has skipped.
        boolean hasCasSkipped = usesCasAsMarker && !isCasFarAhead(current) && getCasLead(current) >= MIN_GAP / 2;
        return hasCasSkipped ? Math.max(floor, current.cas()) : floor;
    }

    /** Signals that a queued write of an earlier leadership may take {@code timestamp}, without a gap. */
    void recordReplay(long timestamp) {
        if (gap != 0 && timestamp > state.getValue(HeaderField.HYBRID_CLOCK)) {
            replayedTimestamps.add(timestamp);
        }
    }

    void recordLocalWrite(Metadata written) {
        long timestamp = written.timestamp();
        if (gap != 0
                && isCasFarAhead(written)
                && timestamp > state.getValue(HeaderField.HYBRID_CLOCK)
                && !replayedTimestamps.contains(timestamp)) {
            issuedTimestamps.add(timestamp);
            if (issuedTimestamps.size() > MAX_ISSUED_TIMESTAMP_COUNT) {
                issuedTimestamps.removeFirst();
            }
        }
    }

    /** Advances a hybrid clock that {@code written} has taken ahead of the wall clock, as it may have before the loss. */
    void recordReplicatedWrite(Metadata written) {
        if (gap == 0 || !isRecoveryPending()) {
            return;
        }
        // The forgotten history may have held this version, even if it replaces a write that has skipped.
        issuedTimestamps.remove(written.getVectorEntry(state.getContext().getSite()));
        long timestamp = written.timestamp();
        if (timestamp == state.getValue(HeaderField.HYBRID_CLOCK)
                && timestamp > state.getContext().getWallNanos()) {
            state.setValueLazily(HeaderField.HYBRID_CLOCK, timestamp + gap % MAX_CLOCK_GAP);
        }
    }

    /** Returns whether the forgotten history may have held {@code current}, which has changed since the loss. */
    private boolean mayHaveReturned(Metadata current) {
        var site = state.getContext().getSite();
        // A merge raises the CAS of every document, which therefore still marks it after the merge and after imports.
        return isCasFarAhead(current)
                ? usesCasAsMarker && !issuedTimestamps.contains(current.getVectorEntry(site))
                : current.site() != site && isRecoveryPending();
    }

    /** Returns whether a write may take the CAS of {@code current}, which removes the mark that a merge has left. */
    private boolean canSkipToCas(Metadata current) {
        return hasLostHistory()
                && !isRecoveryPending()
                && getCasLead(current) <= MAX_SKIPPED_CAS_LEAD
                // Above a future purge floor, a second stands for 11 days of arrival times.
                && state.getValue(HeaderField.PURGE_FLOOR) <= state.getValue(HeaderField.HYBRID_CLOCK);
    }

    private boolean hasLostHistory() {
        return state.getValue(HeaderField.HISTORY_LOSS_MILLIS) != 0;
    }

    /** Returns whether a loss is possible and unchecked, or its merge has not ended. */
    private boolean isRecoveryPending() {
        return state.mayHaveRegressed() || mayHaveLostCasValues.getAsBoolean();
    }

    private static boolean isCasFarAhead(Metadata metadata) {
        return getCasLead(metadata) > 2 * MAX_GAP;
    }

    private static long getCasLead(Metadata metadata) {
        return metadata.cas() - metadata.timestamp();
    }

    private boolean isInherited(Metadata current) {
        // A merge leaves the CAS of a tombstone unchanged.
        return current.changeSequence() <= inheritedChangeSequence
                || (current.deleted()
                        && hasLostHistory()
                        && current.changeSequence() <= state.getValue(HeaderField.COPY_START_CHANGE));
    }
}

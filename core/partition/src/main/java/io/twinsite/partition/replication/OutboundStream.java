package io.twinsite.partition.replication;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationViews;
import io.twinsite.model.StreamControls;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.dictionary.PartitionDictionaries;
import io.twinsite.partition.proposal.CommitListener;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.PendingLoads;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The committed, locally originated mutations that the other site has not acknowledged (rule 2). */
public final class OutboundStream {
    private static final long TRIM_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    private final LeaderState state;
    private final MutationLog mutationLog;
    private final BacklogReader backlogReader;
    private final PartitionDictionaries dictionaries;
    private final PendingLoads loads = new PendingLoads();
    private StreamControls controls;
    private boolean isTrimTimerRunning;

    public OutboundStream(LeaderState state, BacklogReader backlogReader, PartitionDictionaries dictionaries) {
        this.state = state;
        this.mutationLog = state.getCommitted().getStorage().getMutationLog();
        this.backlogReader = backlogReader;
        this.dictionaries = dictionaries;
        this.controls = new StreamControls(
                state.getValue(HeaderField.STREAM_PAUSED), state.getValue(HeaderField.BANDWIDTH_LIMIT));
    }

    /** Signals that a handshake has verified the target's {@code position}. */
    public void startSession(StreamPosition position) {
        dictionaries.synchronizeTarget(position);
    }

    /** Returns the dictionaries that must precede the entries of the session that was verified last. */
    public List<Mutation> listSessionDictionaries() {
        return dictionaries.listSessionDictionaries();
    }

    public StreamControls getControls() {
        return controls;
    }

    /** Stores the operator's settings in the replicated state, so that they survive failover and restart. */
    public void setControls(StreamControls newControls, CommitListener listener) {
        controls = newControls;
        state.setValue(HeaderField.STREAM_PAUSED, newControls.paused());
        state.setValue(HeaderField.BANDWIDTH_LIMIT, newControls.siteBytesPerSecond());
        state.addCommitListener(listener);
    }

    /** Returns the last sequence that can no longer be read. */
    public long getTrimmedSequence() {
        return state.getCommitted().getHeader().getValue(HeaderField.TRIMMED_SEQUENCE);
    }

    /** Returns the last committed sequence. */
    public long getLastSequence() {
        return state.getCommitted().getHeader().getValue(HeaderField.LAST_SEQUENCE);
    }

    /** Returns the present time on the clock of {@link Mutation#createdMillis}. */
    public long getClockMillis() {
        return TimeUnit.NANOSECONDS.toMillis(state.getClock().getNanos());
    }

    /** Returns the size of the mutations after {@link #getTrimmedSequence}. */
    public long getBacklogBytes() {
        return mutationLog.getSizeBytes();
    }

    /** Returns consecutive mutations from {@code fromSequence}, ending with the one that reaches {@code maxBytes}. */
    public List<Mutation> readMutations(long fromSequence, int maxBytes) {
        return MutationViews.readPage(this::viewMutations, fromSequence, maxBytes);
    }

    /** Makes {@code page} the mutations of {@link #readMutations}, without copying them. It is valid until the log changes. */
    public void viewMutations(long fromSequence, int maxBytes, MutationViews page) {
        backlogReader.viewMutations(fromSequence, maxBytes, page);
        dictionaries.makeDecodableAtTarget(page, maxBytes);
    }

    /** See {@link PendingLoads#tryRead}. */
    public <T> @Nullable T tryRead(Supplier<T> read) {
        return loads.tryRead(state.getContext().getStorage(), read);
    }

    public boolean isLoading() {
        return loads.isLoading();
    }

    /**
     * Discards the mutations that the target's checkpoint has passed (rule 4). The trim is carried by the partition's next
     * entry, and gets an entry of its own only if none follows soon.
     */
    public void releaseMutations(long throughSequence) {
        if (throughSequence > getLastSequence()) {
            throw new IllegalArgumentException(
                    "cannot release an uncommitted mutation: throughSequence=%d, lastSequence=%d"
                            .formatted(throughSequence, getLastSequence()));
        }
        if (throughSequence <= state.getValue(HeaderField.TRIMMED_SEQUENCE)) {
            return;
        }
        state.setValueLazily(HeaderField.TRIMMED_SEQUENCE, throughSequence);
        if (!isTrimTimerRunning) {
            startTrimTimer();
        }
    }

    private void startTrimTimer() {
        isTrimTimerRunning = true;
        long releasedSequence = state.getValue(HeaderField.TRIMMED_SEQUENCE);
        state.startTimer(TRIM_DELAY_NANOS, () -> {
            isTrimTimerRunning = false;
            if (getTrimmedSequence() < releasedSequence) {
                state.logValue(HeaderField.TRIMMED_SEQUENCE);
            } else if (getTrimmedSequence() < state.getValue(HeaderField.TRIMMED_SEQUENCE)) {
                startTrimTimer();
            }
        });
    }
}

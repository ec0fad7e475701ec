package io.twinsite.replicator.api;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationViews;
import io.twinsite.model.PeerReachability;
import io.twinsite.model.StreamControls;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One partition's log of majority-committed, locally originated mutations. Used on the shard's thread only. */
public interface ChangeSource {
    long getStreamId();

    StreamOffer getOffer();

    /**
     * Checks that the target's {@code position} lies in this log's history (rule 10).
     *
     * @param callback receives true if the stream may resume after {@code position}, and false if the handshake must
     *     be repeated; need not be called once the partition has been stopped
     */
    void verifyPosition(StreamPosition position, Consumer<Boolean> callback);

    /** Returns the dictionaries that must precede the entries of the session that was verified last. */
    default List<Mutation> listSessionDictionaries() {
        return List.of();
    }

    /** Called when the stream starts and several times a second afterwards, even if it is paused. */
    default void setPeerReachability(PeerReachability reachability) {}

    /** Returns the committed branch that the target must store even without a mutation, or {@link StreamPosition#NO_BRANCH}. */
    default long getReportedBranchId() {
        return StreamPosition.NO_BRANCH;
    }

    /** Signals that the target has stored a result of {@link #getReportedBranchId}. */
    default void confirmBranch(long branchId) {}

    StreamControls getControls();

    /** Returns the highest sequence that the log no longer holds, or 0. */
    long getTrimmedSequence();

    /** Returns the highest committed sequence, or 0. */
    long getLastSequence();

    /** Returns the approximate size of the entries that the log holds. */
    long getRetainedBytes();

    /**
     * Makes {@code page} about {@code maxBytes} of consecutive entries, at least the one at {@code fromSequence}. It is
     * valid until the log changes.
     */
    void viewMutations(long fromSequence, int maxBytes, MutationViews page);

    /** Returns copies of the entries of {@link #viewMutations}. */
    default List<Mutation> readMutations(long fromSequence, int maxBytes) {
        return MutationViews.readPage(this::viewMutations, fromSequence, maxBytes);
    }

    /** Returns the result of {@code read}, or null if its {@link #viewMutations} would wait for the disk. */
    default <T> @Nullable T tryRead(Supplier<T> read) {
        return read.get();
    }

    /** Returns whether the entries for which {@link #tryRead} returned null are still being loaded. */
    default boolean isLoading() {
        return false;
    }

    /** Allows the log to drop the entries up to and including {@code throughSequence}. */
    void releaseMutations(long throughSequence);

    /** Returns the present time on the clock of {@link Mutation#createdMillis}, which does not step. */
    long getClockMillis();
}

package io.twinsite.replicator.api;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition of the store that receives a stream. Used on the shard's thread only.
 *
 * <p>Each mutation is passed once, in stream order, to a successful {@link #compareAndSwap}, to {@link #deferMutation}
 * or to {@link #applyEntry}. The store commits the effect later, atomically with the checkpoint (rule 4), and never
 * splits the mutations of one call into the replicator across commits (rule 9).
 */
public interface TargetStore {
    /**
     * Compares the source's {@code offer} with this partition's position (rule 10).
     *
     * @param callback receives the position once every earlier mutation is committed; need not be called once the
     *     partition has been stopped
     */
    void openStream(StreamOffer offer, Consumer<StreamPosition> callback);

    /** Replaces the offer's branch, in the position and for the following mutations. */
    default void storeSourceBranch(long branchId) {}

    /** Returns whether to answer {@code offer}. A partition may do so although it takes no mutations. */
    default boolean admitHandshake(StreamOffer offer) {
        return !isClosing();
    }

    /** Returns whether the partition is about to be stopped or has no disk space, so that its source must open the stream again. */
    boolean isClosing();

    /** Like {@link #isClosing()}, for a batch that may need no disk space. */
    default boolean isClosingFor(List<MutationView> batch) {
        return isClosing();
    }

    /** Like {@link #isClosing()}, for a part of a message whose content is not known yet. */
    default boolean isClosingForFragment() {
        return isClosing();
    }

    /** Returns whether the last refusal was for lack of disk space. Always false if the source may be unable to decode that cause. */
    boolean hasRefusedForDiskSpace();

    /** Returns whether the store is too far behind to take more. Mutations then wait, and flow control stops the source. */
    boolean isOverloaded();

    /** Returns whether a catch-up should slow down, because more of it would make the store refuse local writes. */
    boolean isNearOverload();

    /** Returns whether {@code sizeBytes} after the uncommitted {@code pendingBytes} would leave room for local writes. True for any size once the store is idle. */
    boolean hasRoomFor(long pendingBytes, long sizeBytes);

    /**
     * Starts loading what the resolution of {@code mutations} needs, unless it is in memory.
     *
     * @param onLoaded runs on any thread, as often as the result says
     */
    default int prefetchMetadata(List<MutationView> mutations, Runnable onLoaded) {
        return 0;
    }

    /** Reads the document that {@code write} would replace. The result is valid until the next call. */
    MetadataResult readMetadata(MutationView write);

    /** Records {@code resolution}, or returns false if the CAS changed or the document is locked or has a queue. */
    boolean compareAndSwap(MutationView mutation, long expectedCas, Resolution resolution);

    /** Appends {@code mutation} to its document's durable queue, from which the store resolves it (rule 5). */
    void deferMutation(Mutation mutation);

    /** Applies an entry that is not a write and so needs no decision, such as a purge marker. */
    void applyEntry(Mutation entry);

    /**
     * Signals that a range of rule 9 continues in a later call. Until {@link #resumeCommit}, the store commits none of it,
     * and delays local writes to the keys whose bodies it omits. If the partition is stopped first, none of it commits.
     *
     * @param resolved the range's entries that were passed since the last call
     */
    void suspendCommit(List<MutationView> resolved);

    void resumeCommit();

    /** Returns the memory of the uncommitted changes. Its growth during a call is the cost of that call. */
    long getPendingBytes();

    /** Reports by how much a message has raised {@link #getPendingBytes}. */
    default void recordCost(long costBytes) {}

    /** Commits the changes so far promptly. Runs {@code action} when they have committed or were abandoned, which may be at once. */
    void runAfterCommit(Runnable action);

    /** Like {@link #runAfterCommit}, but a busy store may delay the commit to combine it with others. */
    void runAfterDeferrableCommit(Runnable action);

    long getCommittedCheckpoint();

    /** Returns the highest sequence, at most the committed checkpoint, up to which no elided body is still needed. */
    long getReleasedSequence();

    /** Returns whether a committed elided write has lost and lacks its body, or still awaits its verdict. */
    boolean hasMissingBodies();

    /** Returns, in ascending order, sequences above {@code afterSequence} of elided writes that lost (rule 9). Null while they are being loaded. */
    @Nullable
    List<Long> listMissingBodies(long afterSequence, int maxCount);

    /** Completes the conflict record of the write at {@code sequence}; {@code original} is null if the source lacks it. */
    void storeMissingBody(long sequence, @Nullable Mutation original);
}

package io.twinsite.storage;

import io.twinsite.model.Mutation;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One partition's record tables and backlog, as the source and the target of the repair of lost key ranges. The caller
 * must ensure that source and target have the same history.
 */
public interface RangeRepair {
    /** Returns the applied index at which a damaged state can resume, or 0 if its header or document index is lost. */
    long getResumableIndex();

    /** Returns the header at that index, which must not be 0. */
    byte[] getResumableHeader();

    /** Lists the ranges of the tables and the backlog that are known to need a copy. */
    List<KeyRange> listLostRanges();

    /** Lists one table's unreadable ranges in key order, or returns null while the store searches for damage. */
    @Nullable
    List<KeyRange> findLostTableRanges(int tableId);

    /**
     * Returns the ranges that need a copy, after rewriting those whose content this replica knows. Returns null while
     * that, a flush of a copy or the store's search for damage is in progress. Requires a resumable state.
     */
    @Nullable
    List<KeyRange> pollLostRanges();

    /** Returns the first intact part of {@code range}, which may be empty, or null if that is not known yet. */
    @Nullable
    RangeCopy readCopy(KeyRange range);

    /** Stores {@code copy} and returns true, if its range is lost and replaying the log makes it current. */
    boolean tryWriteCopy(RangeCopy copy);

    /** Makes the records that {@code ranges} lack absent. The state is then inconsistent until {@link #markConsistent}. */
    void acceptLoss(List<KeyRange> ranges);

    /** Returns whether {@link #acceptLoss}, perhaps before a restart, still awaits its {@link #markConsistent}. */
    boolean isInconsistent();

    /** Replaces some of the mutations missing from {@code fromSequence} on, and returns the sequence at which to continue. */
    long fillBacklogGaps(long fromSequence, LongFunction<Mutation> placeholderFactory);

    /** Removes the damage mark, and restores the applied index and the header. */
    void resumeState();

    /** Lets the state survive a restart again, from the next flush on. */
    void markConsistent();
}

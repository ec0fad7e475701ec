package io.twinsite.storage;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationViews;
import io.twinsite.model.RecordView;
import java.util.List;

/**
 * A partition's mutations that the other site has not acknowledged, with consecutive sequences. An entry that is trimmed
 * before the next flush is never written to disk; a flushed entry takes no memory.
 */
public interface MutationLog {
    /** Appends the successor of the last entry. An empty log accepts any sequence. */
    void appendMutation(Mutation mutation);

    /** Like {@link #appendMutation} with the result of {@link Mutation#ofWrite}. */
    void appendWrite(long sequence, RecordView document, long createdMillis);

    /**
     * Returns consecutive entries from {@code max(fromSequence, getFirstSequence())}, ending with the one that brings
     * their total {@link Mutation#getSizeBytes} to {@code maxBytes}, or with the last.
     */
    default List<Mutation> readMutations(long fromSequence, int maxBytes) {
        return MutationViews.readPage(this::viewMutations, fromSequence, maxBytes);
    }

    /** Makes {@code page} the entries of {@link #readMutations}, without copying them. It is valid until the log changes. */
    void viewMutations(long fromSequence, int maxBytes, MutationViews page);

    /** Replaces the retained entry that has the same sequence. Does nothing if it was trimmed. */
    void replaceMutation(Mutation mutation);

    /** Removes the entries up to and including {@code sequence}. */
    void trimThrough(long sequence);

    /** Returns the first retained sequence, or {@code getLastSequence() + 1} if the log is empty. */
    long getFirstSequence();

    /** Returns the last appended sequence, even if it was trimmed; 0 if there is none. */
    long getLastSequence();

    /**
     * Returns the total {@link Mutation#getSizeBytes} of the retained entries. A trim that ends among flushed entries reads
     * none of them, so the share of the first 512 entries is then an estimate.
     */
    long getSizeBytes();
}

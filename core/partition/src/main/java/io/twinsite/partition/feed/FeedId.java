package io.twinsite.partition.feed;

import io.twinsite.model.StreamOffer;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.FailoverLog;
import java.util.List;

/**
 * Identifies the history in which a partition's feeds have issued their sequences. The stream ID alone repeats after both
 * sites have lost their disks, so a hash of the Raft history is mixed into it.
 *
 * @param historyId 0 for a history that a release before 0.2.0 started, whose cursors hold the plain stream ID
 */
public record FeedId(long streamId, long historyId, FeedEpochs epochs) {
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Keeps a branch's ID from being 0, which a DCP client sends if it has none. */
    private static final long BRANCH_FLAG = 1L << 62;

    // A cursor's ID has 60 bits. A replaced stream's generation needs only the 12 below its history's tag.
    private static final int TAG_SHIFT = 44;
    private static final long TAG_MASK = 0xFFFFL << TAG_SHIFT;

    /** Returns {@code cursor} with the ID that this history gives to its position. */
    public ChangeCursor stampCursor(ChangeCursor cursor) {
        return cursor.withStreamId(getCursorId(Math.max(cursor.sequence(), cursor.scanEndSequence())));
    }

    long getCursorId(long sequence) {
        return mixEpochId(epochs.getEpochId(sequence));
    }

    /** Returns one branch for each epoch, newest first. */
    List<FailoverLog.Branch> listBranches() {
        return epochs.listEpochs().reversed().stream()
                .map(epoch -> new FailoverLog.Branch(BRANCH_FLAG | mixEpochId(epoch.id()), epoch.startSequence()))
                .toList();
    }

    private long mixEpochId(long epochId) {
        return streamId ^ epochId ^ getHistoryHash() ^ (isStreamReplaced() ? getHistoryTag() : 0);
    }

    /** Returns whether a later leader may have issued {@code cursor}, in an epoch that starts from {@code lastSequence} on. */
    public boolean mayBeFromLaterEpoch(ChangeCursor cursor, long lastSequence) {
        return Math.max(cursor.sequence(), cursor.scanEndSequence()) > lastSequence
                && (cursor.streamId() ^ stampCursor(cursor).streamId()) < FeedEpochs.ID_LIMIT;
    }

    public boolean isStreamReplaced() {
        return streamId != StreamOffer.INITIAL_STREAM_ID;
    }

    /** Returns whether {@code cursorValue} is from a later stream of the same history. */
    boolean isBefore(long cursorValue) {
        long untaggedValue = cursorValue ^ getHistoryTag();
        return (untaggedValue & TAG_MASK) == 0
                && StreamOffer.getGeneration(untaggedValue) > StreamOffer.getGeneration(streamId);
    }

    private long getHistoryHash() {
        return (historyId * HASH_MULTIPLIER) >>> Integer.SIZE;
    }

    private long getHistoryTag() {
        return (getHistoryHash() << TAG_SHIFT) & TAG_MASK;
    }
}

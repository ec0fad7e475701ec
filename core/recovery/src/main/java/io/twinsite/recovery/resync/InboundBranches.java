package io.twinsite.recovery.resync;

import static io.twinsite.model.StreamOffer.getGeneration;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ReceivedHistory;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import org.jspecify.annotations.Nullable;

/**
 * Stores the sequence after which each leadership of the other site continued its stream, by stream ID and generation.
 *
 * <p>A forced recovery or a restore can commit a deposed leader's uncommitted mutations. Its successors gave their
 * sequences to other mutations, which only this side still knows.
 */
public final class InboundBranches {
    /** Follows the prefixes of the salvage's rows. No key has the 8 bytes of a stream ID. */
    private static final byte ROW_PREFIX = 4;

    /** The row of the position that {@link #leaveBranch} replaced. It follows the rows of {@link BranchTree}. */
    private static final byte[] LAST_POSITION_KEY = {7};

    private final LeaderState state;
    private final BranchTree tree;

    public InboundBranches(LeaderState state) {
        this.state = state;
        this.tree = BranchTree.ofInboundStream(state);
    }

    /** Stores the start of an accepted offer's branch, unless a branch of that generation or a later one has sent. */
    public void recordBranch(StreamOffer offer) {
        var predecessor = offer.predecessor();
        if (predecessor != null) {
            tree.addBranch(offer.branchId(), predecessor);
        } else if (state.getValue(HeaderField.CHECKPOINT) == 0 && offer.trimmedSequence() == 0) {
            // This side may have lost the first offer, and receives the whole stream from this branch.
            tree.addBranch(offer.branchId(), new StreamOffer.Predecessor(StreamPosition.NO_BRANCH, 0));
        }
        long generation = getGeneration(offer.branchId());
        if (predecessor != null && generation > getGeneration(state.getValue(HeaderField.INBOUND_BRANCH_ID))) {
            var value = new ByteWriter();
            value.writeLong(offer.branchId());
            value.writeVarLong(predecessor.lastSequence());
            state.putRecord(Table.REPLACED_STREAMS, encodeRowKey(offer.streamId(), generation), value.toByteArray());
        }
    }

    /**
     * Returns the highest checkpoint that this side may keep if it adopts the stream of {@code offer}. A result below the
     * trimmed sequence means that this side has received another fork than the source's.
     */
    public long findSharedSequence(StreamOffer offer) {
        // If the checkpoint comes from a stream that the source has forgotten, any retained entry may be new.
        boolean isSharedStream = state.getValue(HeaderField.RECEIVED_STREAM_ID) <= offer.verifiedStreamId();
        long sharedSequence = tree.findSharedSequence(
                state.getValue(HeaderField.INBOUND_BRANCH_ID),
                offer.getLoggedBranchId(),
                isSharedStream ? findPredecessorEnd(offer) : offer.trimmedSequence());
        if (sharedSequence == BranchTree.UNRELATED) {
            return 0;
        }
        // A needless replay can only add a conflict record, whereas a wrong checkpoint hides a write.
        long checkpoint = Math.min(sharedSequence, state.getValue(HeaderField.CHECKPOINT));
        return isAncestryUnknown(offer, checkpoint)
                ? Math.min(sharedSequence, offer.trimmedSequence())
                : sharedSequence;
    }

    /** Returns whether the source tracks its branches, and yet no rows show that this side received its mutations up to {@code sequence}. */
    public boolean isAncestryUnknown(StreamOffer offer, long sequence) {
        if (!StreamOffer.isTrackedBranch(offer.branchId()) || sequence == 0) {
            return false;
        }
        StreamPosition position = findLastPosition();
        return position == null
                || !tree.isDescendant(
                        position.branchId(), offer.getLoggedBranchId(), sequence, /* assumesAncestor= */ false);
    }

    /** Call it before the stream ID or the checkpoint changes without a mutation. */
    public void leaveBranch() {
        if (state.getValue(HeaderField.INBOUND_BRANCH_ID) != StreamPosition.NO_BRANCH) {
            var value = new ByteWriter();
            getPosition().writeTo(value);
            state.putRecord(Table.REPLACED_STREAMS, LAST_POSITION_KEY, value.toByteArray());
            state.setValue(HeaderField.INBOUND_BRANCH_ID, StreamPosition.NO_BRANCH);
        }
    }

    /** Returns what this side has received, or null if that is nothing or the source of {@code offer} cannot read it. */
    public @Nullable ReceivedHistory describeHistory(StreamOffer offer) {
        StreamPosition position = StreamOffer.isTrackedBranch(offer.branchId()) ? findLastPosition() : null;
        if (position == null) {
            return null;
        }
        var predecessor = offer.predecessor();
        // Otherwise each restore of a copy from before the upgrade would record every version replaced since.
        boolean assumesAncestor = StreamIdentity.isUntrackedBranch(offer.getLoggedBranchId());
        boolean containsSource = predecessor != null
                && tree.isDescendant(
                        position.branchId(), predecessor.branchId(), predecessor.lastSequence(), assumesAncestor);
        return new ReceivedHistory(position.streamId(), position.branchId(), position.checkpoint(), containsSource);
    }

    private @Nullable StreamPosition findLastPosition() {
        if (state.getValue(HeaderField.INBOUND_BRANCH_ID) != StreamPosition.NO_BRANCH) {
            return getPosition();
        }
        byte[] value = state.getRecord(Table.REPLACED_STREAMS, LAST_POSITION_KEY);
        return value == null ? null : StreamPosition.readFrom(new ByteReader(value), /* hasReverseSequence= */ false);
    }

    private StreamPosition getPosition() {
        return new StreamPosition(
                state.getValue(HeaderField.INBOUND_STREAM_ID),
                state.getValue(HeaderField.INBOUND_BRANCH_ID),
                state.getValue(HeaderField.CHECKPOINT));
    }

    // The tree cannot follow the branches of release 0.3.0, whose renewals change the low half of their IDs.
    private long findPredecessorEnd(StreamOffer offer) {
        long sharedSequence = offer.startSequence();
        var predecessor = offer.predecessor();
        if (predecessor == null) {
            return sharedSequence;
        }
        // The successor has the same generation if the entry that logged the predecessor was uncommitted too.
        long firstGeneration = getGeneration(predecessor.branchId());
        for (long generation = firstGeneration; generation <= firstGeneration + 1; generation++) {
            byte[] value = state.getRecord(Table.REPLACED_STREAMS, encodeRowKey(offer.verifiedStreamId(), generation));
            if (value != null) {
                var reader = new ByteReader(value);
                if (reader.readLong() != predecessor.branchId()) {
                    // The source trims only what this side has acknowledged.
                    sharedSequence = Math.min(sharedSequence, Math.max(reader.readVarLong(), offer.trimmedSequence()));
                }
            }
        }
        return sharedSequence;
    }

    private static byte[] encodeRowKey(long streamId, long generation) {
        var writer = new ByteWriter();
        writer.writeByte(ROW_PREFIX);
        writer.writeLong(streamId);
        writer.writeVarLong(generation);
        return writer.toByteArray();
    }
}

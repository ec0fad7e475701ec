package io.twinsite.recovery.resync;

import static io.twinsite.model.StreamOffer.getGeneration;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.StreamOffer.Predecessor;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.Table;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the predecessor of each leadership of one stream, and finds where two histories of that stream diverge.
 *
 * <p>A restore that forgets nothing which the other site holds is undetectable, and so is the return of both sites to
 * copies of one time. The stream then forks under one ID, and both forks reuse the same generations and sequences.
 *
 * <p>A row's key is a prefix and the low half of the branch ID, which identifies the leadership across renewals. Its
 * value is the leadership's first branch ID, the predecessor's ID and the predecessor's last sequence.
 */
final class BranchTree {
    /** The result for a branch that has no row, and that is no ancestor of the branches that have one. */
    static final long UNRELATED = -1;

    /** These follow the prefix of {@link InboundBranches}. */
    private static final byte OUTBOUND_PREFIX = 5;

    private static final byte INBOUND_PREFIX = 6;

    private final LeaderState state;
    private final byte rowPrefix;

    private record Row(long firstBranchId, long predecessorId, long predecessorSequence) {}

    private BranchTree(LeaderState state, byte rowPrefix) {
        this.state = state;
        this.rowPrefix = rowPrefix;
    }

    /** Returns the branches that this side has logged. */
    static BranchTree ofOutboundStream(LeaderState state) {
        return new BranchTree(state, OUTBOUND_PREFIX);
    }

    /** Returns the branches that the other site has offered. */
    static BranchTree ofInboundStream(LeaderState state) {
        return new BranchTree(state, INBOUND_PREFIX);
    }

    void addBranch(long branchId, Predecessor predecessor) {
        var value = new ByteWriter();
        value.writeLong(branchId);
        value.writeLong(predecessor.branchId());
        value.writeVarLong(predecessor.lastSequence());
        state.putRecord(Table.REPLACED_STREAMS, encodeRowKey(branchId), value.toByteArray());
    }

    /**
     * Returns the sequence, at most {@code maxSequence}, up to which two branches hold the same mutations, or {@link
     * #UNRELATED}. Where the rows of {@code ownBranchId} end first, as they do on disks of release 0.3.0 and after a
     * recovery, the other branch counts as its ancestor.
     */
    long findSharedSequence(long ownBranchId, long otherBranchId, long maxSequence) {
        return findRow(ownBranchId) == null
                ? maxSequence
                : walkToCommonBranch(ownBranchId, otherBranchId, maxSequence, /* assumesAncestor= */ true);
    }

    /**
     * Returns whether the history of {@code ownBranchId} holds that of {@code otherBranchId} up to {@code sequence}.
     *
     * @param assumesAncestor whether a branch that precedes the rows of {@code ownBranchId} counts as its ancestor
     */
    boolean isDescendant(long ownBranchId, long otherBranchId, long sequence, boolean assumesAncestor) {
        return walkToCommonBranch(ownBranchId, otherBranchId, sequence, assumesAncestor) == sequence;
    }

    private long walkToCommonBranch(long ownBranchId, long otherBranchId, long maxSequence, boolean assumesAncestor) {
        long ownId = ownBranchId;
        long otherId = otherBranchId;
        long sequence = maxSequence;
        while ((int) ownId != (int) otherId) {
            Row own = findRow(ownId);
            Row other = findRow(otherId);
            long ownGeneration = getGeneration(own == null ? ownId : own.firstBranchId());
            long otherGeneration = getGeneration(other == null ? otherId : other.firstBranchId());
            if (other != null && otherGeneration >= ownGeneration) {
                otherId = other.predecessorId();
                sequence = Math.min(sequence, other.predecessorSequence());
            } else if (own == null) {
                return assumesAncestor && ownGeneration > otherGeneration ? sequence : UNRELATED;
            } else if (otherGeneration > ownGeneration) {
                return UNRELATED;
            } else {
                ownId = own.predecessorId();
                sequence = Math.min(sequence, own.predecessorSequence());
            }
        }
        return sequence;
    }

    // A row of a later generation belongs to another leadership with the same random bits, and could close a cycle.
    private @Nullable Row findRow(long branchId) {
        byte[] value = branchId == StreamPosition.NO_BRANCH
                ? null
                : state.getRecord(Table.REPLACED_STREAMS, encodeRowKey(branchId));
        if (value == null) {
            return null;
        }
        var reader = new ByteReader(value);
        var row = new Row(reader.readLong(), reader.readLong(), reader.readVarLong());
        return getGeneration(row.firstBranchId()) <= getGeneration(branchId) ? row : null;
    }

    private byte[] encodeRowKey(long branchId) {
        return ByteBuffer.allocate(1 + Integer.BYTES)
                .put(rowPrefix)
                .putInt((int) branchId)
                .array();
    }
}

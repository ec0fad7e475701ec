package io.twinsite.partition.recovery;

import static io.twinsite.model.StreamOffer.getGeneration;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.StreamOffer;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.PendingLoads;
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

    private final LeaderState state;
    private final PendingLoads loads = new PendingLoads();

    public InboundBranches(LeaderState state) {
        this.state = state;
    }

    /** Stores the start of an accepted offer's branch, unless a branch of that generation or a later one has sent. */
    public void recordBranch(StreamOffer offer) {
        var predecessor = offer.predecessor();
        long generation = getGeneration(offer.branchId());
        if (predecessor != null && generation > getGeneration(state.getValue(HeaderField.INBOUND_BRANCH_ID))) {
            var value = new ByteWriter();
            value.writeLong(offer.branchId());
            value.writeVarLong(predecessor.lastSequence());
            state.putRecord(Table.REPLACED_STREAMS, encodeRowKey(offer.streamId(), generation), value.toByteArray());
        }
    }

    /**
     * Returns the sequence up to which the stream that {@code offer} replaces held the same mutations as the source, or null
     * if the rows are loading or damaged.
     */
    public @Nullable Long tryFindSharedSequence(StreamOffer offer) {
        try {
            return loads.tryRead(state.getContext().getStorage(), () -> findSharedSequence(offer));
        } catch (CorruptionException damage) {
            state.reportDamage(damage);
            return null;
        }
    }

    private long findSharedSequence(StreamOffer offer) {
        long sharedSequence = offer.startSequence();
        var predecessor = offer.predecessor();
        if (predecessor == null || offer.streamId() <= state.getValue(HeaderField.INBOUND_STREAM_ID)) {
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

package io.twinsite.partition.feed;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The points at which a feed may have started to issue sequences a second time. Each leadership that may have gone
 * backward starts an epoch with a random ID, and a cursor carries the ID of the epoch that issued its sequence. So a
 * restart keeps every cursor valid, and a restore expires exactly those beyond the copy.
 */
public final class FeedEpochs {
    /** The exclusive limit of an epoch's ID. */
    public static final long ID_LIMIT = 1 << 24;

    /** The cursors of older epochs expire. */
    private static final int MAX_EPOCH_COUNT = 64;

    private final TreeMap<Long, Long> idsByStartSequence = new TreeMap<>();

    /** Starts an epoch that issues the sequences after {@code lastSequence}. */
    public void addEpoch(long lastSequence, long epochId) {
        idsByStartSequence.put(lastSequence, epochId);
        if (idsByStartSequence.size() > MAX_EPOCH_COUNT) {
            idsByStartSequence.pollFirstEntry();
        }
    }

    /** Returns the ID of the epoch that issues {@code sequence}, or 0. */
    long getEpochId(long sequence) {
        var epoch = idsByStartSequence.lowerEntry(sequence);
        return epoch == null ? 0 : epoch.getValue();
    }

    /** Returns the last sequence of the epoch that issues {@code sequence}, which is unlimited for the latest. */
    long getEpochEnd(long sequence) {
        return Objects.requireNonNullElse(idsByStartSequence.ceilingKey(sequence), Long.MAX_VALUE);
    }

    /** Replaces the epochs. A {@code reader} without remaining bytes holds none. */
    public void readFrom(ByteReader reader) {
        idsByStartSequence.clear();
        for (int count = reader.hasRemaining() ? reader.readVarInt() : 0; count > 0; count--) {
            addEpoch(reader.readVarLong(), reader.readVarLong());
        }
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(idsByStartSequence.size());
        idsByStartSequence.forEach((sequence, epochId) -> {
            writer.writeVarLong(sequence);
            writer.writeVarLong(epochId);
        });
    }
}

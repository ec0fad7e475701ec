package io.twinsite.shard.routing;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.ShardId;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A shard's wall time, and the term of every partition that it leads.
 *
 * @param epochs {@link MapEpochs#FIRST} is not encoded, which gives the format of releases 0.1.0 and 0.1.1
 * @param acceptsClients whether the node is neither stopping nor being removed
 */
public record Announcement(
        long wallMillis, SortedMap<Integer, Long> termsByPartition, MapEpochs epochs, boolean acceptsClients) {
    /** Precedes the epochs, in the position of a partition. */
    private static final int EPOCHS_TAG = Integer.MAX_VALUE;

    private static final int ACCEPTS_CLIENTS_TAG = EPOCHS_TAG - 1;

    public static Announcement decode(byte[] frame, int partitionCount) {
        var reader = new ByteReader(frame);
        long wallMillis = reader.readVarLong();
        var termsByPartition = new TreeMap<Integer, Long>();
        MapEpochs epochs = MapEpochs.FIRST;
        boolean acceptsClients = false;
        while (reader.hasRemaining()) {
            int partition = reader.readVarInt();
            if (partition == EPOCHS_TAG) {
                epochs = new MapEpochs(reader.readVarLong(), reader.readVarLong());
                continue;
            }
            if (partition == ACCEPTS_CLIENTS_TAG) {
                acceptsClients = true;
                continue;
            }
            if (partition >= partitionCount) {
                throw new MalformedDataException(
                        "partition must be below partitionCount: partition=%d, partitionCount=%d"
                                .formatted(partition, partitionCount));
            }
            termsByPartition.put(partition, reader.readVarLong());
        }
        return new Announcement(wallMillis, termsByPartition, epochs, acceptsClients);
    }

    /** Drops the partitions of other shards, whose claims age by those shards' running times. */
    public Announcement retainPartitions(ShardId shard) {
        var retainedTerms = new TreeMap<>(termsByPartition);
        retainedTerms.keySet().removeIf(partition -> !shard.ownsPartition(partition));
        return new Announcement(wallMillis, retainedTerms, epochs, acceptsClients);
    }

    public byte[] encode() {
        var writer = new ByteWriter();
        writer.writeVarLong(wallMillis);
        termsByPartition.forEach((partition, term) -> {
            writer.writeVarLong(partition);
            writer.writeVarLong(term);
        });
        if (!epochs.equals(MapEpochs.FIRST)) {
            writer.writeVarLong(EPOCHS_TAG);
            writer.writeVarLong(epochs.east());
            writer.writeVarLong(epochs.west());
        }
        if (acceptsClients) {
            writer.writeVarLong(ACCEPTS_CLIENTS_TAG);
        }
        return writer.toByteArray();
    }
}

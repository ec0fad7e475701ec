package io.twinsite.shard.health;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import io.twinsite.shard.peer.NodeId;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link io.twinsite.shard.peer.FrameKind#HEALTH_PROBE} frame: a request or its immediate reply.
 *
 * @param sentNanos the requester's monotonic time, which the reply repeats
 * @param latencies those of the frame's sender
 * @param nodes in a request, the nodes that the requester cannot reach; in a reply, some of them to which the replier
 *     has a stable path
 */
record HealthProbe(boolean isReply, long sentNanos, Latencies latencies, List<NodeId> nodes) {
    private static final int FORMAT_VERSION = 1;

    static HealthProbe decode(byte[] frame, int length) {
        var reader = new ByteReader(frame, 0, length);
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "unknown health probe format: version=%d, supportedVersion=%d".formatted(version, FORMAT_VERSION));
        }
        boolean isReply = reader.readBoolean();
        long sentNanos = reader.readLong();
        var latencies = new Latencies(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
        var nodes = new ArrayList<NodeId>();
        for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
            nodes.add(NodeId.readFrom(reader));
        }
        return new HealthProbe(isReply, sentNanos, latencies, nodes);
    }

    byte[] encode() {
        var writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeBoolean(isReply);
        writer.writeLong(sentNanos);
        writer.writeVarLong(latencies.syncNanos());
        writer.writeVarLong(latencies.pauseNanos());
        writer.writeVarLong(latencies.roundTripNanos());
        writer.writeVarLong(nodes.size());
        nodes.forEach(node -> node.writeTo(writer));
        return writer.toByteArray();
    }
}

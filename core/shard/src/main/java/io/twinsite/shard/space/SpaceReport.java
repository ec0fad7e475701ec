package io.twinsite.shard.space;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import java.util.BitSet;
import java.util.List;

/**
 * The state of a node's disk, which each shard sends to its site's other nodes.
 *
 * @param bytesPerReplica the size of the node's engine, divided by the number of its replicas
 * @param headroomBytes see {@link DiskMonitor#getHeadroomBytes}, or {@link #UNKNOWN_HEADROOM} before the first measurement
 * @param recoveringPartitions the sending shard's replicas that do not count toward a quorum yet. Empty unless the site has a full node
 */
public record SpaceReport(SpaceLevel level, long bytesPerReplica, long headroomBytes, BitSet recoveringPartitions) {
    static final long UNKNOWN_HEADROOM = Long.MAX_VALUE;

    private static final int FORMAT_VERSION = 1;
    private static final List<SpaceLevel> LEVELS = List.of(SpaceLevel.values());

    public static SpaceReport decode(byte[] frame, int length) {
        var reader = new ByteReader(frame, 0, length);
        int version = reader.readByte();
        int levelCode = reader.readByte();
        if (version != FORMAT_VERSION || levelCode >= LEVELS.size()) {
            throw new MalformedDataException(
                    "unknown space report: version=%d, level=%d".formatted(version, levelCode));
        }
        SpaceLevel level = LEVELS.get(levelCode);
        long bytesPerReplica = reader.readVarLong();
        return new SpaceReport(level, bytesPerReplica, reader.readVarLong(), BitSet.valueOf(reader.readBytes()));
    }

    public byte[] encode() {
        var writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeByte(LEVELS.indexOf(level));
        writer.writeVarLong(bytesPerReplica);
        writer.writeVarLong(headroomBytes);
        writer.writeBytes(recoveringPartitions.toByteArray());
        return writer.toByteArray();
    }
}

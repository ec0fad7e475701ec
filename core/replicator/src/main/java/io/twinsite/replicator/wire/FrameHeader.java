package io.twinsite.replicator.wire;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;

/**
 * Starts every frame.
 *
 * @param bootId random identity of the sending replicator instance
 * @param epoch incremented whenever the sender has detected a lost frame and closed the link's streams
 * @param frameNumber consecutive per link and boot, starting at 1
 * @param confirmedFrameNumber the highest frame number that the sender has processed in the other direction
 */
public record FrameHeader(int bootId, long epoch, long frameNumber, long confirmedFrameNumber) {
    public static FrameHeader readFrom(ByteReader reader) {
        int version = reader.readByte();
        if (version != WireFormat.VERSION) {
            throw new MalformedDataException(
                    "unknown stream format: version=%d, supported=%d".formatted(version, WireFormat.VERSION));
        }
        return new FrameHeader(reader.readInt(), reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeByte(WireFormat.VERSION);
        writer.writeInt(bootId);
        writer.writeVarLong(epoch);
        writer.writeVarLong(frameNumber);
        writer.writeVarLong(confirmedFrameNumber);
    }
}

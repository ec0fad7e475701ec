package io.twinsite.raft.link;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;

/**
 * Starts every frame, and carries the state of the link between two nodes. The rest of the frame is a body of
 * messages or a fragment of one. A frame with an empty body is a heartbeat.
 *
 * @param senderNonce the sender's boot nonce
 * @param receiverNonce the boot nonce of the process that the body is for, or 0 if none is known
 * @param sequence increases by one per frame, so that the receiver notices a loss
 * @param echoedSequence the highest sequence received from that process
 * @param isUrgent whether the receiver should sync and acknowledge at once the entries that it has received
 */
public record FrameHeader(
        long senderNonce,
        long receiverNonce,
        long sequence,
        long echoedSequence,
        boolean isLeadershipEligible,
        boolean isUrgent,
        int fragmentOffset,
        boolean isLastFragment) {
    private static final int FORMAT_VERSION = 3;

    public boolean hasWholeBody() {
        return fragmentOffset == 0 && isLastFragment;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(senderNonce);
        writer.writeLong(receiverNonce);
        writer.writeVarLong(sequence);
        writer.writeVarLong(echoedSequence);
        writer.writeBoolean(isLeadershipEligible);
        writer.writeBoolean(isUrgent);
        writer.writeVarLong(fragmentOffset);
        writer.writeBoolean(isLastFragment);
    }

    public static FrameHeader readFrom(ByteReader reader) {
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "unknown Raft frame format: version=%d, supportedVersion=%d".formatted(version, FORMAT_VERSION));
        }
        return new FrameHeader(
                reader.readLong(),
                reader.readLong(),
                reader.readCounter(),
                reader.readCounter(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readVarInt(),
                reader.readBoolean());
    }
}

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
        ShardLoad load,
        boolean isUrgent,
        int fragmentOffset,
        boolean isLastFragment) {
    private static final int FORMAT_VERSION = 4;
    private static final int ELIGIBLE_FLAG = 1;
    private static final int ACCEPTS_LOAD_FLAG = 2;
    private static final int URGENT_FLAG = 4;
    private static final int LAST_FRAGMENT_FLAG = 8;
    private static final int ACCEPTS_RETURNS_FLAG = 16;

    public boolean hasWholeBody() {
        return fragmentOffset == 0 && isLastFragment;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeByte(FORMAT_VERSION);
        writer.writeLong(senderNonce);
        writer.writeLong(receiverNonce);
        writer.writeVarLong(sequence);
        writer.writeVarLong(echoedSequence);
        writer.writeByte((isLeadershipEligible ? ELIGIBLE_FLAG : 0)
                | (load.acceptsLoad() ? ACCEPTS_LOAD_FLAG : 0)
                | (load.acceptsReturns() ? ACCEPTS_RETURNS_FLAG : 0)
                | (isUrgent ? URGENT_FLAG : 0)
                | (isLastFragment ? LAST_FRAGMENT_FLAG : 0));
        writer.writeVarLong(load.delayMillis());
        writer.writeVarLong(load.operationsPerSecond());
        writer.writeVarLong(fragmentOffset);
    }

    public static FrameHeader readFrom(ByteReader reader) {
        int version = reader.readByte();
        if (version != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "unknown Raft frame format: version=%d, supportedVersion=%d".formatted(version, FORMAT_VERSION));
        }
        long senderNonce = reader.readLong();
        long receiverNonce = reader.readLong();
        long sequence = reader.readCounter();
        long echoedSequence = reader.readCounter();
        int flags = reader.readByte();
        if ((flags & ~(ELIGIBLE_FLAG | ACCEPTS_LOAD_FLAG | ACCEPTS_RETURNS_FLAG | URGENT_FLAG | LAST_FRAGMENT_FLAG))
                != 0) {
            throw new MalformedDataException("unknown Raft frame flags: flags=" + flags);
        }
        return new FrameHeader(
                senderNonce,
                receiverNonce,
                sequence,
                echoedSequence,
                (flags & ELIGIBLE_FLAG) != 0,
                new ShardLoad(
                        reader.readVarInt(),
                        reader.readVarInt(),
                        (flags & ACCEPTS_LOAD_FLAG) != 0,
                        (flags & ACCEPTS_RETURNS_FLAG) != 0),
                (flags & URGENT_FLAG) != 0,
                reader.readVarInt(),
                (flags & LAST_FRAGMENT_FLAG) != 0);
    }
}

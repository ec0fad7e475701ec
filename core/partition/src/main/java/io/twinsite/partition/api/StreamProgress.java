package io.twinsite.partition.api;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;

/**
 * What one replica, which need not lead, knows of both streams. It is a lower bound of what the other site has sent and
 * acknowledged. Its encoding is a wire format of cluster version 3.
 */
public record StreamProgress(StreamPosition inbound, StreamOffer outbound) {
    public static StreamProgress readFrom(ByteReader reader) {
        return new StreamProgress(
                StreamPosition.readFrom(reader, /* hasReverseSequence= */ false),
                StreamOffer.readFrom(reader, /* hasPredecessor= */ false));
    }

    public void writeTo(ByteWriter writer) {
        inbound.writeTo(writer);
        outbound.writeTo(writer);
    }
}

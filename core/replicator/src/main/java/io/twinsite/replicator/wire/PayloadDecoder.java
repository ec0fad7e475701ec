package io.twinsite.replicator.wire;

import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.MutationViews;
import io.twinsite.model.Site;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import java.util.ArrayList;
import java.util.List;

/** Decodes what a {@link PayloadEncoder} wrote. */
final class PayloadDecoder {
    private final ByteReader messages;
    private final ByteReader verbatim;
    private final MutationDecoder mutationDecoder;
    private final MutationViews views;

    private PayloadDecoder(Site sourceSite, ByteReader messages, ByteReader verbatim, MutationViews views) {
        this.views = views;
        this.messages = messages;
        this.verbatim = verbatim;
        this.mutationDecoder = new MutationDecoder(sourceSite, messages, verbatim);
    }

    /**
     * Returns the messages that {@code payload} has left. Its batches are added to {@code views}, and refer to its array.
     *
     * @throws MalformedDataException if the bytes are not a payload
     */
    static List<Message> decodePayload(
            ByteReader payload, Site sourceSite, SectionCompressor compressor, MutationViews views) {
        byte[] buffer = payload.getBuffer();
        ByteReader reader = payload;
        int verbatimLength = reader.readVarInt();
        var verbatim = new ByteReader(buffer, reader.skipBytes(verbatimLength), verbatimLength);
        int decompressedLength = reader.readVarInt();
        if (decompressedLength > 0) {
            reader = new ByteReader(compressor.decompressSection(
                    buffer, reader.getPosition(), reader.getRemainingBytes(), decompressedLength));
        }
        var decoder = new PayloadDecoder(sourceSite, reader, verbatim, views);
        var decoded = new ArrayList<Message>();
        while (reader.hasRemaining()) {
            decoded.add(decoder.readMessage());
        }
        return decoded;
    }

    private Message readMessage() {
        int head = messages.readVarInt();
        int type = head & WireFormat.TYPE_MASK;
        int partition = head >>> WireFormat.TYPE_BITS;
        return switch (type) {
            case WireFormat.SINGLE_MUTATION_BATCH -> readBatch(partition, 1);
            case WireFormat.BATCH -> readBatch(partition, messages.readCount() + 1);
            case WireFormat.ACKNOWLEDGEMENT -> readAcknowledgement(partition);
            case WireFormat.OPEN, WireFormat.OPEN_WITH_PREDECESSOR ->
                new Message.Open(
                        partition,
                        messages.readLong(),
                        StreamOffer.readFrom(messages, type == WireFormat.OPEN_WITH_PREDECESSOR));
            case WireFormat.OPENED_WITH_REVERSE_SEQUENCE ->
                new Message.Opened(partition, messages.readLong(), StreamPosition.readFrom(messages, true));
            case WireFormat.OPENED ->
                new Message.Opened(partition, messages.readLong(), StreamPosition.readFrom(messages, false));
            case WireFormat.CLOSED, WireFormat.CLOSED_DISK_FULL ->
                new Message.Closed(partition, type == WireFormat.CLOSED_DISK_FULL);
            case WireFormat.BRANCH -> new Message.Branch(partition, messages.readVarLong());
            case WireFormat.BRANCH_STORED -> new Message.BranchStored(partition, messages.readVarLong());
            case WireFormat.BODIES -> readBodies(partition);
            case WireFormat.BODY_REQUEST -> readBodyRequest(partition);
            case WireFormat.FRAGMENT -> readFragment(partition);
            case WireFormat.PING -> readPing();
            case WireFormat.PONG -> new Message.Pong(readPing(), messages.readVarLong());
            default -> throw new MalformedDataException("unknown stream message: type=" + type);
        };
    }

    private Message readBatch(int partition, int mutationCount) {
        long firstSequence = messages.readVarLong();
        for (int index = 0; index < mutationCount; index++) {
            mutationDecoder.readMutation(firstSequence + index, views, index);
        }
        return new Message.Batch(partition, views.subList(views.size() - mutationCount, views.size()));
    }

    private Message readAcknowledgement(int partition) {
        long checkpoint = messages.readVarLong();
        return new Message.Acknowledgement(partition, checkpoint, checkpoint - messages.readVarLong());
    }

    private Message readBodies(int partition) {
        long throughSequence = messages.readVarLong();
        var bodies = new MutationViews();
        for (int remaining = messages.readCount(); remaining > 0; remaining--) {
            mutationDecoder.readMutation(throughSequence - messages.readVarLong(), bodies, bodies.size());
        }
        return new Message.Bodies(partition, throughSequence, MutationViews.toMutations(bodies));
    }

    private Message readBodyRequest(int partition) {
        var sequences = new ArrayList<Long>();
        long sequence = 0;
        for (int remaining = messages.readCount(); remaining > 0; remaining--) {
            sequence += messages.readVarLong();
            sequences.add(sequence);
        }
        return new Message.BodyRequest(partition, sequences);
    }

    private Message readFragment(int partition) {
        boolean last = messages.readBoolean();
        boolean compressible = messages.readBoolean();
        int length = messages.readVarInt();
        return new Message.Fragment(
                partition, last, compressible, (compressible ? messages : verbatim).readRaw(length));
    }

    private Message.Ping readPing() {
        return new Message.Ping(messages.readInt(), messages.readVarLong(), messages.readVarInt());
    }
}

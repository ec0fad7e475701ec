package io.twinsite.replicator.wire;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Site;
import java.util.List;

/** Accumulates the messages of one frame. Reusable after {@link #finishFrame}. */
public final class PayloadEncoder {
    private static final int MIN_COMPRESSIBLE_BYTES = 256;
    /** Delta-encoded metadata alone repays a compression call only from this size. */
    private static final int MIN_METADATA_BYTES = 4096;

    private static final int MAX_OVERHEAD_BYTES = 48;

    private final ByteWriter messages = new ByteWriter();
    private final ByteWriter verbatim = new ByteWriter();
    private final MutationEncoder mutationEncoder;
    private int compressibleFragmentBytes;

    public PayloadEncoder(Site sourceSite) {
        this.mutationEncoder = new MutationEncoder(sourceSite, messages, verbatim);
    }

    /** Returns the uncompressed size of the messages added so far. */
    public int getSizeBytes() {
        return messages.getSize() + verbatim.getSize();
    }

    /** Returns whether less than half of the payload consists of bodies that are already compressed. */
    public boolean isMostlyCompressible() {
        return messages.getSize() > verbatim.getSize();
    }

    public void addMessage(Message message) {
        switch (message) {
            case Message.Batch batch -> writeBatch(batch);
            case Message.Acknowledgement(int partition, long checkpoint, long releasedSequence) -> {
                writeType(WireFormat.ACKNOWLEDGEMENT, partition);
                messages.writeVarLong(checkpoint);
                messages.writeVarLong(checkpoint - releasedSequence);
            }
            case Message.Open open -> {
                writeType(
                        open.offer().predecessor() == null ? WireFormat.OPEN : WireFormat.OPEN_WITH_PREDECESSOR,
                        open.partition());
                messages.writeLong(open.nonce());
                open.offer().writeTo(messages);
            }
            case Message.Opened opened -> {
                writeType(
                        opened.position().hasReverseSequence()
                                ? WireFormat.OPENED_WITH_REVERSE_SEQUENCE
                                : WireFormat.OPENED,
                        opened.partition());
                messages.writeLong(opened.nonce());
                opened.position().writeTo(messages);
            }
            case Message.Closed(int partition, boolean isDiskFull) ->
                writeType(isDiskFull ? WireFormat.CLOSED_DISK_FULL : WireFormat.CLOSED, partition);
            case Message.Branch(int partition, long branchId) -> writeBranch(WireFormat.BRANCH, partition, branchId);
            case Message.BranchStored(int partition, long branchId) ->
                writeBranch(WireFormat.BRANCH_STORED, partition, branchId);
            case Message.Bodies bodies -> writeBodies(bodies);
            case Message.BodyRequest request -> writeBodyRequest(request);
            case Message.Fragment fragment -> writeFragment(fragment);
            case Message.Ping ping -> writePing(WireFormat.PING, ping);
            case Message.Pong(Message.Ping ping, long wallMillis) -> {
                writePing(WireFormat.PONG, ping);
                messages.writeVarLong(wallMillis);
            }
        }
    }

    /** Replaces the content of {@code frame} with the frame, and empties this encoder. */
    public void finishFrame(FrameHeader header, SectionCompressor compressor, ByteWriter frame) {
        frame.clear();
        header.writeTo(frame);
        if (shouldCompress()) {
            ByteReader compressed = compressor.compressSection(messages.getBuffer(), messages.getSize());
            writeSections(frame, messages.getSize(), compressed.getBuffer(), compressed.getRemainingBytes());
        } else {
            writeSections(frame, 0, messages.getBuffer(), messages.getSize());
        }
        clear();
    }

    /** Returns the uncompressed payload, for division into fragments. */
    public ByteReader openPayload() {
        var payload = new ByteWriter(getSizeBytes() + MAX_OVERHEAD_BYTES);
        writeSections(payload, 0, messages.getBuffer(), messages.getSize());
        return new ByteReader(payload.getBuffer(), 0, payload.getSize());
    }

    public void clear() {
        messages.clear();
        verbatim.clear();
        mutationEncoder.clear();
        compressibleFragmentBytes = 0;
    }

    private boolean shouldCompress() {
        boolean worthwhile = mutationEncoder.getRawBodyBytes() + compressibleFragmentBytes >= MIN_COMPRESSIBLE_BYTES
                || messages.getSize() >= MIN_METADATA_BYTES;
        return worthwhile && messages.getSize() <= WireFormat.MAX_DECOMPRESSED_BYTES;
    }

    private void writeSections(ByteWriter output, int decompressedLength, byte[] section, int sectionLength) {
        output.writeVarLong(verbatim.getSize());
        output.writeRaw(verbatim.getBuffer(), 0, verbatim.getSize());
        output.writeVarLong(decompressedLength);
        output.writeRaw(section, 0, sectionLength);
    }

    private void writeType(int type, int partition) {
        messages.writeVarLong(((long) partition << WireFormat.TYPE_BITS) | type);
    }

    private void writeBranch(int type, int partition, long branchId) {
        writeType(type, partition);
        messages.writeVarLong(branchId);
    }

    private void writeBatch(Message.Batch batch) {
        List<MutationView> mutations = batch.mutations();
        if (mutations.size() == 1) {
            writeType(WireFormat.SINGLE_MUTATION_BATCH, batch.partition());
        } else {
            writeType(WireFormat.BATCH, batch.partition());
            messages.writeVarLong(mutations.size() - 1L);
        }
        messages.writeVarLong(mutations.getFirst().getSequence());
        mutationEncoder.writeBatch(mutations);
    }

    private void writeBodies(Message.Bodies bodies) {
        writeType(WireFormat.BODIES, bodies.partition());
        messages.writeVarLong(bodies.throughSequence());
        messages.writeVarLong(bodies.mutations().size());
        for (Mutation mutation : bodies.mutations()) {
            messages.writeVarLong(bodies.throughSequence() - mutation.sequence());
            mutationEncoder.writeMutation(MutationView.of(mutation));
        }
    }

    private void writeBodyRequest(Message.BodyRequest request) {
        writeType(WireFormat.BODY_REQUEST, request.partition());
        messages.writeVarLong(request.sequences().size());
        long previousSequence = 0;
        for (long sequence : request.sequences()) {
            messages.writeVarLong(sequence - previousSequence);
            previousSequence = sequence;
        }
    }

    private void writeFragment(Message.Fragment fragment) {
        byte[] bytes = fragment.bytes();
        writeType(WireFormat.FRAGMENT, fragment.partition());
        messages.writeBoolean(fragment.last());
        messages.writeBoolean(fragment.compressible());
        messages.writeVarLong(bytes.length);
        (fragment.compressible() ? messages : verbatim).writeRaw(bytes, 0, bytes.length);
        compressibleFragmentBytes += fragment.compressible() ? bytes.length : 0;
    }

    private void writePing(int type, Message.Ping ping) {
        writeType(type, 0);
        messages.writeInt(ping.bootId());
        messages.writeVarLong(ping.sentNanos());
        messages.writeVarLong(ping.mutationsPerSecond());
    }
}

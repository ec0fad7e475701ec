package io.twinsite.replicator.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationViews;
import io.twinsite.model.ReceivedHistory;
import io.twinsite.model.Site;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.StreamPosition;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PayloadCodecTest {
    private static final List<Mutation.Kind> KINDS = List.of(Mutation.Kind.values());
    private static final List<CollectionName> COLLECTIONS = List.of(
            CollectionName.DEFAULT, CollectionName.DEFAULT, CollectionName.parse("a"), CollectionName.parse("b.a"));
    private static final FrameHeader HEADER = new FrameHeader(7, 1, 2, 3);

    private final SplittableRandom random = new SplittableRandom(1);
    private final PayloadEncoder encoder = new PayloadEncoder(Site.WEST);

    private final DecodedPayload payload = new DecodedPayload();

    @AutoClose
    private final SectionCompressor compressor = new SectionCompressor();

    @Test
    void decodesWhatWasEncoded() {
        for (int iteration = 0; iteration < 500; iteration++) {
            List<Message> messages = createMessages();

            assertThat(toValues(decodeFrame(encodeFrame(messages)))).isEqualTo(toValues(messages));
        }
    }

    @Test
    void throwsOnlyMalformedDataExceptionForDamagedFrames() {
        int refusedCount = 0;
        for (int iteration = 0; iteration < 10_000; iteration++) {
            byte[] frame = encodeFrame(createMessages());
            frame[random.nextInt(frame.length)] = (byte) random.nextInt();
            try {
                decodeFrame(Arrays.copyOf(frame, frame.length - random.nextInt(2)));
            } catch (MalformedDataException expected) {
                refusedCount++;
            }
        }

        assertThat(refusedCount).isGreaterThan(4000);
    }

    @Test
    void refusesUnknownFormatVersion() {
        byte[] frame = encodeFrame(List.of());
        frame[0] = 99;

        assertThatThrownBy(() -> decodeFrame(frame)).hasMessageContaining("version=99");
    }

    private byte[] encodeFrame(List<Message> messages) {
        messages.forEach(encoder::addMessage);
        var frame = new ByteWriter();
        encoder.finishFrame(HEADER, compressor, frame);
        return frame.toByteArray();
    }

    private List<Message> decodeFrame(byte[] frame) {
        var reader = new ByteReader(frame);
        FrameHeader.readFrom(reader);
        payload.tryRelease();
        return payload.decodeCopy(reader, Site.WEST, compressor);
    }

    /** Views have no equality, so each batch becomes its partition, its size and its mutations. */
    private static List<Object> toValues(List<Message> messages) {
        return messages.stream()
                .map(message -> message instanceof Message.Batch batch
                        ? List.of(batch.partition(), batch.sizeBytes(), MutationViews.toMutations(batch.mutations()))
                        : message)
                .toList();
    }

    private List<Message> createMessages() {
        var ping = new Message.Ping(random.nextInt(), 5, 20_000);
        return List.of(
                new Message.Open(1023, random.nextLong(), new StreamOffer(1, 2, 3, 4, 5)),
                new Message.Open(0, 1, new StreamOffer(1, 2, 3, 4, 5, new StreamOffer.Predecessor(6, 7))),
                new Message.Opened(4, random.nextLong(), new StreamPosition(5, 6, random.nextInt())),
                new Message.Opened(
                        4, 1, new StreamPosition(5, 0, 7, List.of(8L), 9, new ReceivedHistory(2, 3L << 32, 4, true))),
                new Message.Batch(random.nextInt(1024), MutationViews.of(createMutations())),
                new Message.Batch(5, MutationViews.of(createMutations())),
                new Message.Bodies(2, 200, createMutations()),
                new Message.BodyRequest(3, List.of(4L, 900L)),
                new Message.Acknowledgement(9, 100, 98),
                new Message.Closed(8, false),
                new Message.Closed(8, true),
                new Message.Branch(7, 3L << 32),
                new Message.BranchStored(7, 3L << 32),
                ping,
                new Message.Pong(ping, 11));
    }

    private List<Mutation> createMutations() {
        var mutations = new ArrayList<Mutation>();
        for (int remaining = 1 + random.nextInt(12); remaining > 0; remaining--) {
            var kind = KINDS.get(random.nextInt(KINDS.size()));
            var version = new Version(
                    random.nextLong(Long.MAX_VALUE) << random.nextInt(20),
                    random.nextInt(4) == 0 ? Site.EAST : Site.WEST);
            var vector = new VersionVector(random.nextInt(3) * 100_000L, 0).withVersion(version);
            var key = Key.of(
                    COLLECTIONS.get(random.nextInt(COLLECTIONS.size())),
                    "k".repeat(1 + 83 * random.nextInt(3)) + random.nextInt(2));
            Content content = WireFormat.hasContent(kind) ? createContent() : Content.EMPTY;
            content = content.withExpiry(random.nextInt(4) == 0 ? random.nextLong(1L << 42) : Content.NO_EXPIRY);
            mutations.add(new Mutation(100L + mutations.size(), kind, key, version, vector, content, 0));
        }
        return mutations;
    }

    private Content createContent() {
        var body = new byte[random.nextInt(150)];
        random.nextBytes(body);
        var attributes =
                random.nextInt(4) == 0 ? Attributes.fromMap(new TreeMap<>(Map.of("dock", "7"))) : Attributes.EMPTY;
        return new Content(-random.nextInt(2), -random.nextInt(2), body, attributes);
    }
}

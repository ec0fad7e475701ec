package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.ReadCallback;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.api.WriteCallback;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.buffer.BufferBudget;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A frame that arrives in two parts takes the general decoder, which is the reference for one that arrives whole. */
class SmallWriteDecoderTest {
    private static final Response WRITTEN = new Response.Written(new Version(5, Site.EAST), 6, new VersionVector(5, 4));
    private static final byte[] KEY = "key".getBytes(UTF_8);
    private static final byte[] PUT_EXTRAS = {2, 0, 0, 0, 0, 0, 0, 0};
    private static final byte[] IMPORT_SPEC = PathSpec.encodeSpecs(
            KvOpcode.MUTATE_IN,
            List.of(new PathSpec(PathSpec.UPSERT, PathSpec.FLAG_ATTRIBUTE, "_import", new byte[] {'1'})));
    private static final List<KvFrame> FRAMES = List.of(
            KvFrame.createRequest(KvOpcode.GET, 0, 4, 0, NO_BYTES, KEY, NO_BYTES),
            KvFrame.createRequest(KvOpcode.UPSERT, 0, 1, 0, PUT_EXTRAS, KEY, new byte[] {1, 2}),
            new KvFrame(
                    KvMagic.FRAMED_REQUEST,
                    KvOpcode.REPLACE,
                    1,
                    0,
                    2,
                    9,
                    new byte[] {0x11, 1},
                    PUT_EXTRAS,
                    KEY,
                    NO_BYTES),
            KvFrame.createRequest(KvOpcode.MUTATE_IN, 0, 3, 9, NO_BYTES, KEY, IMPORT_SPEC));

    /** Another length would leave the frame incomplete. */
    private static final int BODY_LENGTH_OFFSET = 8;

    private final BufferBudget budget = new BufferBudget(1 << 30, 0, 1 << 30);

    @ParameterizedTest
    @EnumSource(names = {"APPLICATION", "IMPORTER", "READ_ONLY"})
    void matchesGeneralDecoderForEveryFlippedBit(Role role) {
        var wholeFrames = new Connection(role);
        var splitFrames = new Connection(role);
        for (KvFrame frame : FRAMES) {
            for (int bit = Byte.SIZE; bit < Byte.SIZE * frame.getSizeBytes(); bit++) {
                byte[] bytes = encodeFrame(frame);
                if (bit / Integer.SIZE != BODY_LENGTH_OFFSET / Integer.BYTES) {
                    bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
                }

                assertThat(wholeFrames.exchangeBytes(bytes, 0))
                        .as(HexFormat.of().formatHex(bytes))
                        .usingRecursiveComparison()
                        // The flag has no effect on a whole attribute.
                        .withEqualsForType(SmallWriteDecoderTest::isSameEdit, AttributeEdit.class)
                        .isEqualTo(splitFrames.exchangeBytes(bytes, 1));
            }
        }
    }

    @Test
    void keepsOrderOfMixedRequestsAcrossBatchesAndReleasesTheirBytes() {
        var connection = new Connection(Role.APPLICATION);
        var input = Unpooled.buffer();
        for (int index = 0; index < 300; index++) {
            (index % 7 == 0 ? connection.client.createGet() : connection.client.createUpsert(index * 10))
                    .writeTo(input);
        }

        connection.client.channel.writeInbound(input);
        IntStream.range(0, 300).forEach(index -> connection.backend.answerRequest(index, WRITTEN));

        assertThat(connection.backend.requests.stream().map(SmallWriteDecoderTest::getBodyBytes))
                .containsExactlyElementsOf(IntStream.range(0, 300)
                        .mapToObj(index -> index % 7 == 0 ? -1 : index * 10)
                        .toList());
        assertThat(connection.client.receiveFrames()).hasSize(300);
        assertThat(budget.getUsedPoolBytes()).isZero();
    }

    @Test
    void sendsSameFramesForViewsAsForResponses() {
        var connection = new Connection(Role.APPLICATION);
        var metadata =
                new DocumentMetadata(new Version(5, Site.EAST), new VersionVector(5, 4), false, 6, 0, Attributes.EMPTY);
        var content = Content.ofRaw(Content.JSON_FLAGS, "{\"dock\":2}".getBytes(UTF_8));
        KvFrame get = connection.client.createGet();
        KvFrame put = connection.client.createUpsert(1);
        List.of(get, put, get, put).forEach(connection.client::sendFrame);
        connection.backend.answerRequest(
                0, new Response.Found(new Document(new Key(KEY), metadata, content), false, 0));
        connection.backend.answerRequest(1, WRITTEN);
        List<KvFrame> expected = connection.client.receiveFrames();

        boolean isTaken = ((ReadCallback) connection.backend.getCallback(2))
                .tryCompleteRead(metadata, new ContentView().wrap(content));
        var writeCallback = (WriteCallback) connection.backend.getCallback(3);
        writeCallback.prepareWrite(metadata, /* imported= */ false);
        writeCallback.completeWrite();

        assertThat(isTaken).isTrue();
        assertThat(connection.client.receiveFrames())
                .hasSize(2)
                .usingRecursiveComparison()
                .isEqualTo(expected);
        assertThat(budget.getUsedPoolBytes()).isZero();
    }

    @Test
    void answersEachWriteWithItsOwnResultWhileReusingCalls() {
        var connection = new Connection(Role.APPLICATION);
        MemoryBudget idleCalls = connection.backend.memory.listDescendants().getLast();
        KvFrame waitingWrite = connection.client.createUpsert(1);
        connection.client.sendFrame(waitingWrite);

        for (int index = 1; index <= 10; index++) {
            KvFrame write = connection.client.createUpsert(1);
            connection.client.sendFrame(write);
            connection.backend.answerRequest(
                    index, new Response.Written(new Version(5, Site.EAST), index, new VersionVector(5, 4)));
            assertThat(connection.client.receiveFrame())
                    .extracting(KvFrame::opaque, KvFrame::cas)
                    .containsExactly(write.opaque(), (long) index);
        }
        connection.backend.answerRequest(0, WRITTEN);

        assertThat(connection.client.receiveFrame().opaque()).isEqualTo(waitingWrite.opaque());
        assertThat(idleCalls.getUsedBytes()).isEqualTo(2 * KvCall.PENDING_BYTES);
        connection.client.channel.close().syncUninterruptibly();
        assertThat(idleCalls.getUsedBytes()).isZero();
    }

    private static int getBodyBytes(Request request) {
        return request instanceof Request.Write write && write.update() instanceof Update.Put put
                ? put.body().length
                : -1;
    }

    private static boolean isSameEdit(AttributeEdit first, AttributeEdit second) {
        boolean createParents = first.path().contains(".") ? first.createParents() : second.createParents();
        return second.equals(
                new AttributeEdit(first.operation(), first.path(), first.json(), createParents, first.expandMacro()));
    }

    private static byte[] encodeFrame(KvFrame frame) {
        var buffer = Unpooled.buffer();
        frame.writeTo(buffer);
        return ByteBufUtil.getBytes(buffer);
    }

    private final class Connection {
        final FakeBackend backend = new FakeBackend();
        final Role role;
        EmbeddedClient client;

        Connection(Role role) {
            this.role = role;
            client = connectClient();
        }

        /** Sends {@code bytes} in two parts, and returns the requests and the responses that they cause. */
        List<Object> exchangeBytes(byte[] bytes, int firstPartBytes) {
            int oldCount = backend.requests.size();
            client.channel.writeInbound(Unpooled.wrappedBuffer(bytes, 0, firstPartBytes));
            client.channel.writeInbound(Unpooled.wrappedBuffer(bytes, firstPartBytes, bytes.length - firstPartBytes));
            var results = new ArrayList<Object>(backend.requests.subList(oldCount, backend.requests.size()));
            IntStream.range(oldCount, backend.requests.size()).forEach(index -> backend.answerRequest(index, WRITTEN));
            List<KvFrame> responses = client.receiveFrames();
            results.addAll(responses);
            if (responses.stream().anyMatch(response -> response.opcode() == KvOpcode.NOOP)) {
                // The server has lost the frame boundaries, and reads no more.
                client = connectClient();
            }
            return results;
        }

        private EmbeddedClient connectClient() {
            return new EmbeddedClient(backend, budget)
                    .performHandshake(role, KvFeature.MUTATION_TOKENS, KvFeature.VERSION_VECTORS);
        }
    }
}

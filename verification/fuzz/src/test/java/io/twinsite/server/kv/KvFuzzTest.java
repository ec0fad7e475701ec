package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvFrameParser;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.server.security.Authenticator;
import io.twinsite.server.security.ConnectionLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class KvFuzzTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final Authenticator AUTHENTICATOR = new Authenticator(CREDENTIALS);
    private static final ConnectionLimiter CONNECTION_LIMITER =
            new ConnectionLimiter(AUTHENTICATOR, () -> Integer.MAX_VALUE);
    private static final int MAX_REQUEST_COUNT = 16;
    private static final int MAX_TOKEN_COUNT = 12;
    private static final byte[] INITIAL_BODY = "{\"a\":[1,{\"b\":2}]}".getBytes(UTF_8);
    private static final String[] PATH_TOKENS = {
        "a", "b", "_a", "_vv", "version", ".", "`", "$", "[0]", "[-1]", "\\", "$document", "$verdict.", "1"
    };
    private static final String[] JSON_TOKENS = {
        "1",
        "{\"a\":",
        "{\"b\":",
        "}",
        "[",
        "]",
        ",",
        "\"",
        "null",
        "-",
        ".5",
        "e",
        "e2147483647",
        "99999999999",
        "\\ud800",
        " ",
        "\"${Mutation.CAS}\"",
        "[".repeat(333),
        "]".repeat(333),
        "9".repeat(333)
    };

    @MethodSource("createSeeds")
    @FuzzTest
    void survivesAnyBytes(byte[] input) {
        exchangeBytes(input);
    }

    @FuzzTest
    void answersEveryRequestOnce(FuzzedDataProvider data) {
        var requests = new ArrayList<>(List.of(createRequest(KvOpcode.UPSERT, new byte[8], INITIAL_BODY)));
        while (data.remainingBytes() > 0 && requests.size() < MAX_REQUEST_COUNT) {
            requests.add(generateRequest(data));
        }

        assertEquals(requests.size(), exchangeBytes(encodeFrames(requests)).size());
    }

    static Stream<byte[]> createSeeds() {
        var specs = List.of(
                new PathSpec(PathSpec.UPSERT, PathSpec.FLAG_ATTRIBUTE, "a", "{}".getBytes(UTF_8)),
                new PathSpec(PathSpec.COUNTER, 0, "a[-1].b", "1".getBytes(UTF_8)));
        return Stream.of(
                encodeFrames(List.of(
                        createRequest(KvOpcode.UPSERT, new byte[8], INITIAL_BODY),
                        createRequest(KvOpcode.MUTATE_IN, NO_BYTES, PathSpec.encodeSpecs(KvOpcode.MUTATE_IN, specs)))),
                encodeFrames(List.of(
                        createCommand(KvOpcode.SASL_AUTH, "SCRAM-SHA512", "n,,n=admin,r=x"),
                        createCommand(KvOpcode.SASL_STEP, "SCRAM-SHA512", "c=biws,r=x,p=y"))));
    }

    private static KvFrame generateRequest(FuzzedDataProvider data) {
        int opcode = data.pickValue(new int[] {
            KvOpcode.MUTATE_IN,
            KvOpcode.LOOKUP_IN,
            KvOpcode.UPSERT,
            KvOpcode.INSERT,
            KvOpcode.INCREMENT,
            KvOpcode.DECREMENT,
            KvOpcode.GET_AND_LOCK,
            KvOpcode.GET,
            KvOpcode.REMOVE,
            KvOpcode.UNLOCK
        });
        return switch (opcode) {
            case KvOpcode.MUTATE_IN, KvOpcode.LOOKUP_IN -> {
                var specs = Stream.generate(() -> generateSpec(data))
                        .limit(data.consumeInt(1, 3))
                        .toList();
                yield createRequest(
                        opcode,
                        new byte[] {(byte) data.consumeInt(0, PathOptions.ACCESS_DELETED)},
                        PathSpec.encodeSpecs(opcode, specs));
            }
            case KvOpcode.UPSERT, KvOpcode.INSERT ->
                createRequest(
                        opcode, new byte[8], generateText(data, JSON_TOKENS).getBytes(UTF_8));
            case KvOpcode.INCREMENT, KvOpcode.DECREMENT ->
                createRequest(opcode, Arrays.copyOf(data.consumeBytes(16), 20), NO_BYTES);
            case KvOpcode.GET_AND_LOCK -> createRequest(opcode, new byte[4], NO_BYTES);
            default -> createRequest(opcode, NO_BYTES, NO_BYTES);
        };
    }

    private static PathSpec generateSpec(FuzzedDataProvider data) {
        return new PathSpec(
                data.consumeInt(PathSpec.GET, PathSpec.COUNT),
                (data.consumeBoolean() ? PathSpec.FLAG_ATTRIBUTE : 0)
                        | data.pickValue(new int[] {0, PathSpec.FLAG_CREATE_PARENTS, PathSpec.FLAG_EXPAND_MACRO}),
                generateText(data, PATH_TOKENS),
                generateText(data, JSON_TOKENS).getBytes(UTF_8));
    }

    private static String generateText(FuzzedDataProvider data, String[] tokens) {
        var text = new StringBuilder();
        for (int remaining = data.consumeInt(0, MAX_TOKEN_COUNT); remaining > 0; remaining--) {
            int index = data.consumeInt(0, tokens.length);
            text.append(index < tokens.length ? tokens[index] : data.consumeString(2));
        }
        return text.toString();
    }

    /** Sends {@code input} on an authenticated connection, lets all locks expire, and returns the responses. */
    private static List<KvFrame> exchangeBytes(byte[] input) {
        var backend = new PartitionBackend();
        var channel = new EmbeddedChannel();
        var budget = KvLimits.createDefaultBudget();
        channel.freezeTime();
        channel.pipeline()
                .addLast(new KvConnection(
                        channel,
                        openSession(),
                        backend,
                        new ClusterMapCache(backend),
                        KvLoop.createLoop(backend, channel.eventLoop()),
                        budget,
                        CONNECTION_LIMITER.admitConnection(channel)));

        channel.writeInbound(Unpooled.wrappedBuffer(input));
        backend.runUntilIdle(Duration.ZERO);
        backend.runUntilIdle(Duration.ofMillis(2L * Limits.MAX_LOCK_MILLIS));
        channel.runPendingTasks();

        // While time is frozen, only an unexpected exception closes a connection.
        assertTrue(channel.isOpen());
        var responses = new ArrayList<KvFrame>();
        var parser = new KvFrameParser(responses::add);
        channel.outboundMessages().forEach(bytes -> parser.parseBytes((ByteBuf) bytes));
        channel.finishAndReleaseAll();
        assertEquals(0, budget.getUsedPoolBytes());
        backend.close();
        return responses;
    }

    private static KvSession openSession() {
        var session = new KvSession(AUTHENTICATOR, true, ClusterFile.DEFAULT_BUCKET);
        for (KvFrame command : List.of(
                createCommand(KvOpcode.HELLO, "", "\0" + (char) KvFeature.UNORDERED_EXECUTION),
                createCommand(
                        KvOpcode.SASL_AUTH,
                        "PLAIN",
                        "\0admin\0" + CREDENTIALS.getUser(Role.ADMIN).password()),
                createCommand(KvOpcode.SELECT_BUCKET, ClusterFile.DEFAULT_BUCKET, ""))) {
            session.answerCommand(command, new ReplyFactory(command.opcode(), 0));
        }
        return session;
    }

    private static KvFrame createCommand(int opcode, String key, String value) {
        return KvFrame.createRequest(opcode, 0, 0, 0, NO_BYTES, key.getBytes(UTF_8), value.getBytes(UTF_8));
    }

    private static KvFrame createRequest(int opcode, byte[] extras, byte[] value) {
        return KvFrame.createRequest(opcode, 0, 0, 0, extras, "k".getBytes(UTF_8), value);
    }

    private static byte[] encodeFrames(List<KvFrame> frames) {
        ByteBuf buffer = Unpooled.buffer();
        frames.forEach(frame -> frame.writeTo(buffer));
        return ByteBufUtil.getBytes(buffer);
    }
}

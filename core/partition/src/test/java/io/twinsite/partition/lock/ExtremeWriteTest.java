package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createDelete;
import static io.twinsite.partition.testing.Requests.createPut;
import static io.twinsite.partition.testing.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.document.RequestValidator;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends seeded sequences of every kind of write, with extreme values, both directly and through a lock's queue. */
class ExtremeWriteTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final int WRITE_COUNT = 60;
    private static final List<String> ORDINARY_VALUES =
            List.of("1", "41", "{}", "[]", "{\"a\":{\"b\":[1]},\"b\":2}", "\"x\"");
    private static final List<String> EXTREME_VALUES = List.of(
            "",
            " ",
            "-0.0",
            "1e2147483648",
            "1e-2147483647",
            "1".repeat(487) + "e2147483648",
            "0." + "0".repeat(990) + "1",
            "9".repeat(1001),
            "9223372036854775807",
            "-9223372036854775808",
            "18446744073709551615",
            "1,2",
            "1]",
            "nul",
            "\0",
            "\uFEFF1",
            "\"\\ud83d\"",
            "\"\\u",
            "\"🚚\"",
            "{\"\\ud83d\":1}",
            "{\"\":{\"\\u0000\":1}}",
            "{\"a\":1,\"a\":2}",
            "{\n\t\"a\" : { } }\n",
            "{\"" + "n".repeat(50_001) + "\":1}",
            "\"" + "x".repeat(40_000) + "\"",
            "[" + "1,".repeat(40_000) + "1]",
            nestObjects(31),
            nestObjects(33),
            nestObjects(999),
            nestObjects(1000),
            nestObjects(1001));
    private static final List<String> ORDINARY_PATHS = List.of("a", "b", "a.a", "a.b", "_a", "_a.a", "_a.b");
    private static final List<String> EXTREME_PATHS = List.of(
            "",
            ".",
            "`",
            "`a.b`.`\"`",
            "a.\\ud83d",
            "a.\0",
            "🚚.🚚",
            "[0]",
            "[-1]",
            "a.b[0]",
            "a.b[999999999999999999]",
            "_vv",
            "$document",
            "a.".repeat(31) + "a",
            "a.".repeat(32) + "a",
            "n".repeat(1024),
            "n".repeat(1025));

    static IntStream listSeeds() {
        return IntStream.range(0, 150);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void givesQueuedWritesTheOutcomesOfDirectOnes(int seed) {
        List<Request.Write> writes = createWrites(seed, /* replyWhenQueued= */ false);
        TestSite direct = createSite();
        TestSite locked = createSite();
        long token = locked.lockDocument(KEY);

        var directReplies = writes.stream().map(direct::executeRequest).toList();
        var queuedReplies = writes.stream().map(locked::executeRequest).toList();
        locked.failOver(0);
        locked.executeRequest(new Request.Unlock(KEY, token));
        locked.runFor(Duration.ofSeconds(1));

        assertThat(queuedReplies)
                .map(ExtremeWriteTest::describeOutcome)
                .isEqualTo(directReplies.stream()
                        .map(ExtremeWriteTest::describeOutcome)
                        .toList());
        assertThat(locked.getDocument(KEY).document().content())
                .isEqualTo(direct.getDocument(KEY).document().content());
        assertThat(locked.getMetadata(KEY).localAttributes())
                .isEqualTo(direct.getMetadata(KEY).localAttributes());
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void appliesOrLogsEveryAcknowledgedWrite(int seed) {
        TestSite site = createSite();
        long token = site.lockDocument(KEY);
        long acknowledgedCount = createWrites(seed, /* replyWhenQueued= */ true).stream()
                .filter(write -> write.condition()
                        .equals(write.update() instanceof Update.Put ? Condition.NONE : Condition.EXISTS))
                .filter(write -> !isImport(write))
                .filter(write -> site.executeRequest(write).getResponse() instanceof Response.Queued)
                .count();
        Request release = List.of(
                        new Request.Unlock(KEY, token),
                        createPut(KEY, "scan", Condition.ofCas(token)),
                        createDelete(KEY, Condition.ofCas(token)))
                .get(seed % 3);
        long releaseSequence = site.getMetadata(KEY).changeSequence() + (release instanceof Request.Write ? 1 : 0);

        site.executeRequest(release);
        site.runFor(Duration.ofSeconds(1));

        long appliedCount = site.getMetadata(KEY).changeSequence() - releaseSequence;
        assertThat(appliedCount + site.listConflicts().size())
                .isEqualTo(acknowledgedCount)
                .isPositive();
    }

    private static boolean isImport(Request.Write write) {
        return RequestValidator.validateRequest(write) == null
                && write.update() instanceof Update.Edit edit
                && edit.needsOnlyMetadata();
    }

    private static TestSite createSite() {
        var site = new TestSite(Site.EAST);
        site.putDocument(KEY, "{\"a\":{\"b\":[1]}}");
        return site;
    }

    private static String describeOutcome(Reply reply) {
        return switch (reply.getResponse()) {
            case Response.Failure failure -> failure.code() + " at " + failure.editIndex();
            case Response.Counted counted -> counted.counters().toString();
            case Response response -> response.getClass().getSimpleName();
        };
    }

    private static List<Request.Write> createWrites(int seed, boolean replyWhenQueued) {
        var random = new SplittableRandom(seed);
        var conditions = List.of(Condition.NONE, Condition.NONE, Condition.EXISTS, Condition.EXISTS, Condition.ABSENT);
        return Stream.generate(() ->
                        new Request.Write(KEY, createUpdate(random), drawElement(random, conditions), replyWhenQueued))
                .limit(WRITE_COUNT)
                .toList();
    }

    private static Update createUpdate(SplittableRandom random) {
        var numbers = List.of(0L, 1L, -1L, Long.MIN_VALUE, Long.MAX_VALUE);
        return switch (random.nextInt(12)) {
            case 0 -> new Update.Put(random.nextInt(), toBytes(drawValue(random)));
            case 1 -> new Update.Delete();
            case 2 ->
                new Update.Increment(drawElement(random, numbers), random.nextBoolean(), drawElement(random, numbers));
            case 3 ->
                new Update.Edit(
                        createAttributeEdits(random, 0),
                        toBytes(drawValue(random)),
                        false,
                        random.nextInt(),
                        random.nextBoolean());
            case 4, 5, 6 ->
                new Update.Patch(
                        createAttributeEdits(random, 0),
                        Stream.generate(() -> new BodyEdit(
                                        drawElement(random, List.of(BodyEdit.Operation.values())),
                                        drawPath(random),
                                        toBytes(drawValue(random)),
                                        random.nextBoolean()))
                                .limit(random.nextInt(1, 3))
                                .toList());
            default -> new Update.Edit(createAttributeEdits(random, 1), null, random.nextInt(8) == 0);
        };
    }

    private static List<AttributeEdit> createAttributeEdits(SplittableRandom random, int minCount) {
        return Stream.generate(() -> random.nextBoolean()
                        ? AttributeEdit.ofUpsert(drawPath(random), drawValue(random))
                        : new AttributeEdit(
                                drawElement(random, List.of(AttributeEdit.Operation.values())),
                                drawPath(random),
                                drawValue(random),
                                random.nextBoolean(),
                                random.nextInt(16) == 0))
                .limit(random.nextInt(minCount, minCount + 2))
                .toList();
    }

    private static String drawValue(SplittableRandom random) {
        return drawElement(random, random.nextBoolean() ? EXTREME_VALUES : ORDINARY_VALUES);
    }

    private static String drawPath(SplittableRandom random) {
        return drawElement(random, random.nextInt(4) == 0 ? EXTREME_PATHS : ORDINARY_PATHS);
    }

    private static <T> T drawElement(SplittableRandom random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static String nestObjects(int depth) {
        return "{\"a\":".repeat(depth) + "1" + "}".repeat(depth);
    }
}

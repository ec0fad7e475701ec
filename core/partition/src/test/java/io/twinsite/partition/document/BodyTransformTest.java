package io.twinsite.partition.document;

import static io.twinsite.partition.testing.Requests.createPut;
import static io.twinsite.partition.testing.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.BodyEdit.Operation;
import io.twinsite.partition.api.BodyScan;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import io.twinsite.scheduler.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BodyTransformTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final BodyEdit ADD_SCAN = new BodyEdit(Operation.COUNTER, "scans", toBytes("1"), false);
    private static final BodyEdit REMOVE_ABSENT = new BodyEdit(Operation.REMOVE, "absent", new byte[0], false);
    private static final AttributeEdit SET_OWNER = AttributeEdit.ofUpsert("owner", "1");
    private static final Request.Write INCREMENT =
            new Request.Write(KEY, new Update.Increment(2, false, 10), Condition.NONE);

    private final TestSite east = new TestSite(Site.EAST);

    @Test
    void reportsFirstFailedEditAndChangesNothing() {
        var original = east.putDocument(KEY, "{}");
        var bodyEdits = List.of(ADD_SCAN, REMOVE_ABSENT);

        var failedIndexes = Stream.of(SET_OWNER, AttributeEdit.ofRemove("absent"))
                .map(edit -> new Request.Write(KEY, new Update.Patch(List.of(edit), bodyEdits), Condition.EXISTS))
                .map(write -> east.executeRequest(write).getFailure().editIndex());

        assertThat(failedIndexes).containsExactly(2, 0);
        assertThat(east.getMetadata(KEY).cas()).isEqualTo(original.cas());
    }

    @Test
    void appliesPatchToUncommittedBodyAndReplicatesWholeDocument() {
        var west = new TestSite(Site.WEST);
        Reply first = east.submitRequest(createPatch(Condition.NONE));
        Reply second = east.submitRequest(createPatch(Condition.EXISTS));

        east.runUntilIdle();
        TestStream.exchangeMutations(east, west);

        assertThat(List.of(getCounter(first), getCounter(second))).containsExactly(1L, 2L);
        assertThat(west.getBody(KEY)).isEqualTo("{\"scans\":2}");
        assertThat(west.getDocument(KEY).document().content().userAttributes().findJson("owner"))
                .isEqualTo("1");
    }

    @Test
    void logsOneOfTwoSitesConcurrentIncrementsAsConflict() {
        var west = new TestSite(Site.WEST);
        east.putDocument(KEY, "1");
        TestStream.exchangeMutations(east, west);

        east.executeRequest(INCREMENT);
        west.executeRequest(INCREMENT);
        TestStream.exchangeMutations(east, west);

        assertThat(List.of(east.getBody(KEY), west.getBody(KEY))).containsOnly("3");
        assertThat(east.listConflicts().size() + west.listConflicts().size()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "5, false, 7",
        "18446744073709551615, false, 1",
        "5, true, 3",
        "1, true, 0",
        "18446744073709551615, true, 18446744073709551613"
    })
    void countsWithUnsignedIntegers(String body, boolean decrements, String expectedBody) {
        east.putDocument(KEY, body);

        Reply reply =
                east.executeRequest(new Request.Write(KEY, new Update.Increment(2, decrements, 10), Condition.NONE));

        assertThat(List.of(Long.toUnsignedString(getCounter(reply)), east.getBody(KEY)))
                .containsOnly(expectedBody);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-1", "1.5", "{}", "18446744073709551616"})
    void refusesIncrementOfOtherBody(String body) {
        east.putDocument(KEY, body);

        assertThat(east.executeRequest(INCREMENT).getErrorCode()).isEqualTo(ErrorCode.BODY_NOT_NUMBER);
    }

    @Test
    void refusesPatchThatExceedsBodyLimit() {
        east.putDocument(KEY, createBody(Limits.MAX_BODY_BYTES));

        assertThat(east.executeRequest(createPatch(Condition.EXISTS)).getErrorCode())
                .isEqualTo(ErrorCode.TOO_LARGE);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 2 << 20})
    void appliesQueuedTransformsInOrderAfterFailover(int bodyBytes) {
        east.putDocument(KEY, "1");
        east.lockDocument(KEY);
        Stream.of(
                        INCREMENT,
                        createPut(KEY, createBody(bodyBytes)),
                        createPatch(Condition.EXISTS),
                        createPatch(Condition.NONE))
                .forEach(east::submitRequest);
        east.runUntilIdle();

        east.failOver(0);
        east.runFor(TestSite.LOCK_DURATION.plus(Duration.ofSeconds(10)));

        assertThat(east.getBody(KEY)).endsWith(",\"scans\":2}");
        assertThat(east.getStatus().lastSequence()).isEqualTo(5);
    }

    @Test
    void releasesLockWithHoldersPatchAndLogsQueuedPatchAsLost() {
        east.putDocument(KEY, "{}");
        long token = east.lockDocument(KEY);
        Reply queued = east.submitRequest(createPatch(Condition.EXISTS));

        Reply holder = east.executeRequest(createPatch(Condition.ofCas(token)));

        assertThat(getCounter(holder)).isEqualTo(1);
        assertThat(queued.getErrorCode()).isEqualTo(ErrorCode.LOST_TO_HOLDER);
        assertThat(east.getBody(KEY)).isEqualTo("{\"scans\":1}");
        assertThat(east.listConflicts()).hasSize(1);
    }

    @Test
    void ignoresScanOfReplacedBody() {
        east.putDocument(KEY, createBody(1 << 20));
        BodyScan scan = east.getPartition().startScan(createPatch(Condition.EXISTS));
        east.putDocument(KEY, "{\"scans\":4}");

        east.executeRequest(scan.getWrite());

        assertThat(east.getBody(KEY)).isEqualTo("{\"scans\":5}");
    }

    @Test
    void chargesQueuedPatchesForTheBodyThatTheyRewrite() {
        east.putDocument(KEY, createBody(16 << 20));
        east.lockDocument(KEY);

        List<Reply> replies = submitPatches(100);
        east.failOver(0);
        east.runFor(Duration.ofSeconds(2));

        assertThat(replies.getLast().getFailure().message()).contains("estimated_drain_ms");
        assertThat(submitPatches(1).getFirst().getFailure().message()).contains("estimated_drain_ms");
        assertThat(east.getDocument(KEY).queuedWriteCount()).isBetween(5L, 20L);
    }

    @Test
    void logsEveryQueuedPatchWithoutParsingHoldersLargeBody() {
        east.putDocument(KEY, "{}");
        long token = east.lockDocument(KEY);
        List<Reply> replies = submitPatches(1000);

        east.executeRequest(createPut(KEY, createBody(16 << 20), Condition.ofCas(token)));
        east.runFor(Duration.ofSeconds(1));

        assertThat(replies).map(Reply::getErrorCode).containsOnly(ErrorCode.LOST_TO_HOLDER);
        assertThat(east.getStatus().conflictsLost()).isEqualTo(1000);
        // One scan of the body counts as about 4,400 items.
        assertThat(east.getContext()
                        .getScheduler()
                        .getQueue(WorkClass.LOCK_DRAIN)
                        .getTotalItemCount())
                .isLessThan(20_000L);
    }

    @Test
    void treatsPatchThatKeepsBodyAsImportOnlyWithCas() {
        var original = east.putDocument(KEY, "{\"dock\":1}");
        var patch = new Update.Patch(
                List.of(AttributeEdit.ofUpsert("_scanner", "4")),
                List.of(new BodyEdit(Operation.UPSERT, "dock", toBytes("1"), false)));

        var blind = east.executeRequest(new Request.Write(KEY, patch, Condition.EXISTS))
                .getWritten();
        var conditional = east.executeRequest(new Request.Write(KEY, patch, Condition.ofCas(blind.cas())))
                .getWritten();

        assertThat(blind.version().isNewerThan(original.version())).isTrue();
        assertThat(conditional.version()).isEqualTo(blind.version());
        assertThat(east.getStatus().lastSequence()).isEqualTo(2);
        assertThat(List.of(blind.imported(), conditional.imported())).containsExactly(false, true);
    }

    private List<Reply> submitPatches(int patchCount) {
        var replies = Stream.generate(() -> east.submitRequest(createPatch(Condition.EXISTS)))
                .limit(patchCount)
                .toList();
        east.runUntilIdle();
        return replies;
    }

    private static Request.Write createPatch(Condition condition) {
        return new Request.Write(KEY, new Update.Patch(List.of(SET_OWNER), List.of(ADD_SCAN)), condition);
    }

    private static String createBody(int sizeBytes) {
        String elements = "1,%30s".formatted("").repeat((sizeBytes - 10) / 32);
        return "{\"id\":[" + elements + " ".repeat(sizeBytes - 10 - elements.length()) + "1]}";
    }

    private static long getCounter(Reply reply) {
        return reply.getResponse(Response.Counted.class).counters().getFirst().value();
    }
}

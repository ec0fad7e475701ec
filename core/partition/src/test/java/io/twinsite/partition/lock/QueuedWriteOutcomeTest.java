package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createDelete;
import static io.twinsite.partition.testing.Requests.createEdit;
import static io.twinsite.partition.testing.Requests.createImport;
import static io.twinsite.partition.testing.Requests.createPut;
import static io.twinsite.partition.testing.Requests.toBytes;
import static io.twinsite.partition.testing.Requests.toText;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every write that a queue accepts is applied, logged, or answered with its failure. Imports are never logged. */
class QueuedWriteOutcomeTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final String BODY = "{\"pallets\":[1]}";
    private static final String LARGE_JSON = "\"" + "x".repeat(40_000) + "\"";

    private final TestSite east = new TestSite(Site.EAST);
    private final TestSite west = new TestSite(Site.WEST);

    /** Each has the body and the user attributes that it produces from the locked document. */
    private enum QueuedWrite {
        PUT("2 {}"),
        DELETE("deleted"),
        SET_ATTRIBUTE_FIELD(BODY + " {customs={\"hold\":true}}"),
        REMOVE_ATTRIBUTE(BODY + " {}"),
        SET_BODY("2 {customs={}}"),
        SET_CONTENT("2 {route=1}"),
        APPEND("{\"pallets\":[1,2]} {customs={}}"),
        INCREMENT("42 {customs={}}");

        final String expectedResult;

        QueuedWrite(String expectedResult) {
            this.expectedResult = expectedResult;
        }

        Update createUpdate() {
            return switch (this) {
                case PUT -> new Update.Put(0, toBytes("2"));
                case DELETE -> new Update.Delete();
                case SET_ATTRIBUTE_FIELD ->
                    new Update.Edit(
                            List.of(new AttributeEdit(
                                    AttributeEdit.Operation.INSERT, "customs.hold", "true", false, false)),
                            null);
                case REMOVE_ATTRIBUTE -> new Update.Edit(List.of(AttributeEdit.ofRemove("customs")), null);
                case SET_BODY -> new Update.Edit(List.of(), toBytes("2"));
                case SET_CONTENT ->
                    new Update.Edit(List.of(AttributeEdit.ofUpsert("route", "1")), toBytes("2"), false, 0, true);
                case APPEND ->
                    new Update.Patch(
                            List.of(),
                            List.of(new BodyEdit(BodyEdit.Operation.ARRAY_APPEND, "pallets", toBytes("2"), false)));
                case INCREMENT -> new Update.Increment(1, false, 0);
            };
        }
    }

    private enum HolderAction {
        UNLOCK,
        EXPIRE,
        IMPORT,
        PUT,
        DELETE,
        EDIT;

        boolean isWrite() {
            return this == PUT || this == DELETE || this == EDIT;
        }
    }

    static Stream<Arguments> listCombinations() {
        return Stream.of(QueuedWrite.values())
                .flatMap(write -> Stream.of(HolderAction.values())
                        .flatMap(action -> Stream.of(Condition.Kind.NONE, Condition.Kind.EXISTS, Condition.Kind.CAS)
                                .map(kind -> Arguments.of(write, kind, action))));
    }

    @ParameterizedTest
    @MethodSource("listCombinations")
    void appliesOrLogsResultOnLockedDocument(QueuedWrite write, Condition.Kind kind, HolderAction action) {
        east.putDocument(KEY, write == QueuedWrite.INCREMENT ? "41" : BODY);
        long cas = east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("customs", "{}")))
                .getWritten()
                .cas();
        long token = east.lockDocument(KEY);
        var condition = new Condition(kind, kind == Condition.Kind.CAS ? cas : 0);
        Reply reply = east.executeRequest(new Request.Write(KEY, write.createUpdate(), condition));
        east.failOver(0);

        endLock(token, action);

        if (kind == Condition.Kind.CAS && (action.isWrite() || action == HolderAction.IMPORT)) {
            assertThat(reply.getErrorCode())
                    .isEqualTo(action == HolderAction.DELETE ? ErrorCode.NOT_FOUND : ErrorCode.CAS_MISMATCH);
            assertThat(listLosers()).isEmpty();
        } else if (action.isWrite()) {
            assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.LOST_TO_HOLDER);
            assertThat(listLosers()).containsExactly(write.expectedResult);
        } else {
            var document = east.getDocument(KEY).document();
            assertThat(formatContent(document.metadata().deleted(), document.content()))
                    .isEqualTo(write.expectedResult);
            assertThat(listLosers()).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void appliesImportUnlessHolderDeletesAndLogsNone(HolderAction action) {
        long token = createLockedDocument();
        queueAsync(createEdit(KEY, AttributeEdit.ofUpsert("_seen", "7")));

        endLock(token, action);

        assertThat(east.getMetadata(KEY).localAttributes().findJson("_seen"))
                .isEqualTo(action == HolderAction.DELETE ? null : "7");
        assertThat(listLosers()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void appliesInsertBehindDeleteUnlessHolderLeavesDocument(HolderAction action) {
        long token = createLockedDocument();
        east.executeRequest(createDelete(KEY, Condition.EXISTS));
        Reply reply = east.executeRequest(createPut(KEY, "inserted", Condition.ABSENT));

        endLock(token, action);

        if (action == HolderAction.PUT || action == HolderAction.EDIT) {
            assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.EXISTS);
        } else {
            assertThat(east.getBody(KEY)).isEqualTo("inserted");
        }
    }

    @Test
    void evaluatesEachLoserOnThePreviousOneAcrossFailover() {
        east.putDocument(KEY, "0");
        long token = east.lockDocument(KEY);
        IntStream.range(0, 1000)
                .forEach(_ ->
                        queueAsync(new Request.Write(KEY, QueuedWrite.INCREMENT.createUpdate(), Condition.EXISTS)));
        east.submitRequest(createDelete(KEY, Condition.ofCas(token)));
        east.getContext().flush();

        east.failOver(1);
        assertThat(east.getStatus().conflictsLost()).isBetween(1L, 999L);
        east.runUntilIdle();

        assertThat(listLosers())
                .isEqualTo(IntStream.rangeClosed(1, 1000)
                        .mapToObj(value -> value + " {}")
                        .toList());
    }

    @Test
    void logsRequestOfLoserThatHasNoResult() {
        long token = createLockedDocument();
        east.executeRequest(createPut(KEY, "{}"));
        Reply reply = east.executeRequest(new Request.Write(KEY, QueuedWrite.APPEND.createUpdate(), Condition.EXISTS));

        endLock(token, HolderAction.PUT);

        assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.LOST_TO_HOLDER);
        assertThat(listLosers().getLast())
                .contains("{\"operation\":\"array_append\",\"path\":\"pallets\",\"value_base64\":\"Mg==\"}");
        assertThat(east.listConflicts().getLast().bodyState()).hasToString("NOT_EVALUATED");
    }

    @ParameterizedTest
    @ValueSource(strings = {"user", "_local"})
    void refusesEditThatIsInvalidOnArrival(String name) {
        east.putDocument(KEY, BODY);
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("first", LARGE_JSON)));
        east.lockDocument(KEY);

        Reply reply = east.executeRequest(toAsync(createEdit(KEY, AttributeEdit.ofUpsert(name, LARGE_JSON))));

        assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.TOO_LARGE);
        assertThat(east.getStatus().deferredCount()).isZero();
    }

    @Test
    void logsAcknowledgedEditThatEarlierEntryMakesTooLarge() {
        long token = createLockedDocument();
        queueAsync(createEdit(KEY, AttributeEdit.ofUpsert("first", LARGE_JSON)));
        queueAsync(createEdit(KEY, AttributeEdit.ofUpsert("second", LARGE_JSON)));

        endLock(token, HolderAction.UNLOCK);

        assertThat(east.listConflicts()).singleElement().satisfies(conflict -> {
            assertThat(conflict.reason()).hasToString("NOT_APPLICABLE");
            assertThat(conflict.loserContent().userAttributes().toMap()).isEqualTo(Map.of("second", LARGE_JSON));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3600})
    void logsAcknowledgedEditsBehindRemoteDeleteWithUnusedVersions(int westClockOffsetSeconds) {
        long token = createLockedDocument();
        west.stepWallClocks(Duration.ofSeconds(westClockOffsetSeconds));
        west.deleteDocument(KEY);
        TestStream.exchangeMutations(east, west);
        queueAsync(createEdit(KEY, AttributeEdit.ofUpsert("hold", "1")));
        queueAsync(createEdit(KEY, AttributeEdit.ofUpsert("hold", "2")));
        Reply queuedPut = east.executeRequest(createPut(KEY, "queued"));

        endLock(token, HolderAction.UNLOCK);

        assertThat(east.listConflicts())
                .map(conflict -> conflict.loserContent().userAttributes().findJson("hold"))
                .containsExactly("1", "2");
        assertThat(east.listConflicts())
                .map(ConflictRecord::loserVersion)
                .doesNotContain(
                        queuedPut.getWritten().version(),
                        east.putDocument(KEY, "later").version());
    }

    @Test
    void keepsAcknowledgedDeleteAheadOfOlderRemoteRecreation() {
        long token = createLockedDocument();
        west.deleteDocument(KEY);
        TestStream.exchangeMutations(east, west);
        west.putDocument(KEY, "created again");
        east.runFor(Duration.ofSeconds(1));
        queueAsync(createDelete(KEY, Condition.EXISTS));

        endLock(token, HolderAction.UNLOCK);
        TestStream.exchangeMutations(east, west);

        assertThat(List.of(east, west)).allMatch(site -> site.getMetadata(KEY).deleted());
    }

    @Test
    void admitsHoldersWriteWhileOtherRequestsUseAllMemory() {
        long token = createLockedDocument();
        east.getContext().getResourceLimits().addPendingBytes(TestSite.SETTINGS.maxPendingBytes());

        Reply reply = east.executeRequest(createPut(KEY, "x".repeat(1 << 20), Condition.ofCas(token)));

        assertThat(reply.getResponse()).isInstanceOf(Response.Written.class);
    }

    private long createLockedDocument() {
        east.putDocument(KEY, BODY);
        TestStream.exchangeMutations(east, west);
        return east.lockDocument(KEY);
    }

    private void queueAsync(Request.Write write) {
        east.executeRequest(toAsync(write)).getResponse(Response.Queued.class);
    }

    private static Request.Write toAsync(Request.Write write) {
        return new Request.Write(KEY, write.update(), write.condition(), /* replyWhenQueued= */ true);
    }

    private void endLock(long token, HolderAction action) {
        var condition = Condition.ofCas(token);
        switch (action) {
            case UNLOCK -> east.executeRequest(new Request.Unlock(KEY, token));
            case EXPIRE -> east.runFor(TestSite.LOCK_DURATION.plusSeconds(1));
            case IMPORT ->
                east.executeRequest(createImport(KEY, null, condition)).getWritten();
            case PUT -> east.executeRequest(createPut(KEY, "scan", condition)).getWritten();
            case DELETE -> east.executeRequest(createDelete(KEY, condition)).getWritten();
            case EDIT ->
                east.executeRequest(new Request.Write(
                                KEY, new Update.Edit(List.of(AttributeEdit.ofUpsert("customs", "0")), null), condition))
                        .getWritten();
        }
    }

    private List<String> listLosers() {
        return east.listConflicts().stream()
                .map(conflict -> formatContent(conflict.loserDeleted(), conflict.loserContent()))
                .toList();
    }

    private static String formatContent(boolean isDeleted, Content content) {
        return isDeleted ? "deleted" : toText(content) + " " + content.userAttributes();
    }
}

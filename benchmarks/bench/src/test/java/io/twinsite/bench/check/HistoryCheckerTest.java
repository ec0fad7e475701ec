package io.twinsite.bench.check;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.bench.history.History;
import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.bench.history.Outcome;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryCheckerTest {
    private final ModelHistory model = new ModelHistory(7);
    private boolean allowsPurges;

    @TempDir
    Path directory;

    @Test
    void acceptsRandomCorrectHistoriesAndPredictsEveryLoser() {
        CheckReport report = checkOperations(generateHistories(0), false);

        assertThat(report.violations()).isEmpty();
        assertThat(report.predictedLoserCount())
                .isEqualTo(report.conflictRecordCount())
                .isGreaterThan(1_000);
    }

    @Test
    void acceptsRandomCorrectHistoriesWithTimeouts() {
        CheckReport report = checkOperations(generateHistories(0.3), false);

        assertThat(report.violations()).isEmpty();
        assertThat(report.conflictRecordCount()).isGreaterThan(report.predictedLoserCount());
    }

    @Test
    void detectsDroppedWrite() {
        model.upsertDocument(EAST, 10);
        model.dropWrite(WEST);

        assertViolations(ViolationKind.DROPPED_WRITE, ViolationKind.SITES_DIFFER);
    }

    @Test
    void detectsDroppedLoserThatALaterWriteHides() {
        model.upsertDocument(EAST, 10);
        model.upsertDocument(WEST, 20);
        model.upsertDocument(EAST, 30);
        model.dropWrite(WEST);

        assertViolations(ViolationKind.MISSING_CONFLICT_RECORD);
    }

    @Test
    void detectsDuplicateConflictRecord() {
        Operation loser = model.upsertDocument(EAST, 10);
        Operation winner = model.upsertDocument(WEST, 10);
        model.recordConflict(WEST, loser.getVersion(), loser.bodyId(), winner.getVersion());

        assertViolations(ViolationKind.DUPLICATE_CONFLICT_RECORD);
    }

    @Test
    void detectsRecordOfCausalOverwrite() {
        Operation first = model.upsertDocument(EAST, 10);
        model.deliverWrite(WEST);
        Operation second = model.upsertDocument(WEST, 20);
        model.recordConflict(WEST, first.getVersion(), first.bodyId(), second.getVersion());

        assertViolations(ViolationKind.SPURIOUS_CONFLICT_RECORD);
    }

    @Test
    void detectsRecordAtWrongSite() {
        Operation loser = model.upsertDocument(EAST, 10);
        Operation winner = model.upsertDocument(WEST, 20);
        model.recordConflict(EAST, loser.getVersion(), loser.bodyId(), winner.getVersion());

        assertViolations(ViolationKind.SPURIOUS_CONFLICT_RECORD);
    }

    @Test
    void detectsRecordWithWrongBody() {
        Operation loser = model.upsertDocument(EAST, 10);
        Operation winner = model.upsertDocument(WEST, 20);
        model.deliverWrite(WEST);
        model.operations.removeLast();
        model.recordConflict(WEST, loser.getVersion(), winner.bodyId(), winner.getVersion());

        assertViolations(ViolationKind.WRONG_BODY);
    }

    @Test
    void requiresRecordOfEachWriteThatLostToLockHolder() {
        Operation holderWrite = model.upsertDocument(EAST, 20);
        long recordedBodyId = model.recordIneffectiveWrite(EAST, Outcome.LOST_TO_HOLDER);
        model.recordConflict(EAST, new Version(10, EAST), recordedBodyId, holderWrite.getVersion());
        assertViolations();

        model.recordIneffectiveWrite(EAST, Outcome.LOST_TO_HOLDER);

        assertViolations(ViolationKind.MISSING_CONFLICT_RECORD);
    }

    @Test
    void detectsDecreasingVersion() {
        Operation first = model.upsertDocument(EAST, 10);
        model.upsertDocument(EAST, 20);
        model.recordRead(EAST, first.vector(), first.cas(), first.bodyId());

        assertViolations(ViolationKind.VERSION_DECREASED);
    }

    @Test
    void detectsDecreasingCas() {
        Operation write = model.upsertDocument(EAST, 10);
        model.recordRead(EAST, write.vector(), write.cas() + 1, write.bodyId());

        assertViolations(ViolationKind.CAS_DECREASED);
    }

    @ParameterizedTest
    @ValueSource(longs = {-7, Limits.MIN_LOCK_TOKEN})
    void acceptsCasBelowEarlierLockToken(long token) {
        Operation write = model.upsertDocument(EAST, 10);
        model.recordLock(EAST, write.vector(), token, write.bodyId());
        model.upsertDocument(EAST, 20);

        assertViolations();
    }

    @Test
    void detectsReadThatReturnsLockTokenAsCas() {
        Operation write = model.upsertDocument(EAST, 10);
        model.recordRead(EAST, write.vector(), Limits.MIN_LOCK_TOKEN, write.bodyId());

        assertViolations(ViolationKind.CAS_DECREASED);
    }

    @Test
    void detectsOldBodyUnderNewVersion() {
        Operation first = model.upsertDocument(EAST, 10);
        Operation second = model.upsertDocument(EAST, 20);
        model.recordRead(EAST, second.vector(), second.cas(), first.bodyId());

        assertViolations(ViolationKind.WRONG_BODY);
    }

    @Test
    void detectsReadOfWriteThatWasNotYetSent() {
        model.recordRead(EAST, new VersionVector(10, 0), 0, 1);
        model.upsertDocument(EAST, 10);

        assertViolations(ViolationKind.NOT_LINEARIZABLE);
    }

    @Test
    void detectsRefusedWriteThatTookEffect() {
        model.writeDocument(EAST, OperationType.UPSERT, 10, Outcome.REFUSED);

        assertViolations(ViolationKind.UNEXPLAINED_VERSION, ViolationKind.WRONG_BODY);
    }

    @Test
    void detectsConditionalWriteThatOverwroteUnreadVersion() {
        Operation first = model.upsertDocument(EAST, 10);
        model.upsertDocument(WEST, 20);
        model.deliverWrite(EAST);
        Operation write = model.upsertDocument(EAST, 30);
        model.operations.removeLast();
        model.operations.add(model.createOperation(
                EAST,
                OperationType.REPLACE,
                Outcome.SUCCEEDED,
                write.vector(),
                write.cas(),
                write.bodyId(),
                first.getVersion()));

        assertViolations(ViolationKind.CONDITION_IGNORED);
    }

    @Test
    void detectsMismatchOfCurrentCas() {
        Operation write = model.upsertDocument(EAST, 10);
        model.recordFailure(EAST, OperationType.REPLACE, Outcome.CAS_MISMATCH, write.cas());

        assertViolations(ViolationKind.FALSE_CONDITION_FAILURE);
    }

    @Test
    void detectsNotFoundFromStateBeforeRecreation() {
        model.writeDocument(EAST, OperationType.DELETE, 10, Outcome.SUCCEEDED);
        model.upsertDocument(EAST, 20);
        model.recordFailure(EAST, OperationType.LOCK, Outcome.NOT_FOUND, 0);
        model.writeDocument(EAST, OperationType.DELETE, 30, Outcome.SUCCEEDED);

        assertViolations(ViolationKind.FALSE_CONDITION_FAILURE);
    }

    @Test
    void detectsNotFoundBeforeRemoteDeleteArrives() {
        model.upsertDocument(EAST, 10);
        model.deliverWrite(WEST);
        model.writeDocument(WEST, OperationType.DELETE, 20, Outcome.SUCCEEDED);
        model.recordFailure(EAST, OperationType.DELETE, Outcome.NOT_FOUND, 0);
        model.readDocument(EAST, OperationType.READ);

        assertViolations(ViolationKind.FALSE_CONDITION_FAILURE);
    }

    @Test
    void acceptsEarlierVersionOnlyIfDocumentsAreReused() {
        model.upsertDocument(EAST, 10);
        model.operations.clear();
        model.convergeSites();

        assertThat(checkOperations(model.operations, true).isPassed()).isTrue();
        assertThat(checkOperations(model.operations, false).isPassed()).isFalse();
    }

    @Test
    void acceptsAbsentDocumentOnlyAfterDelete() {
        model.writeDocument(EAST, OperationType.DELETE, 5, Outcome.SUCCEEDED);
        model.upsertDocument(EAST, 10);
        assertThat(checkWithAbsentFinalReads().violationCounts()).containsOnlyKeys(ViolationKind.WRONG_BODY.getLabel());

        model.writeDocument(EAST, OperationType.DELETE, 20, Outcome.SUCCEEDED);

        assertThat(checkWithAbsentFinalReads().violations()).isEmpty();
    }

    @Test
    void acceptsKeyThatIsCreatedAgainAfterPurge() {
        createAndPurgeDocument();
        model.readDocument(WEST, OperationType.READ);
        model.upsertDocument(WEST, 20);

        assertViolations();
        allowsPurges = false;
        assertThat(checkOperations(model.operations, false).violationCounts())
                .containsKey(ViolationKind.DROPPED_WRITE.getLabel());
    }

    @Test
    void reportsWriteThatIsDroppedAfterPurge() {
        createAndPurgeDocument();
        model.operations.add(model.createOperation(
                EAST, OperationType.UPSERT, Outcome.SUCCEEDED, new VersionVector(15, 0), 15, 99, Version.NONE));
        model.upsertDocument(WEST, 20);
        model.convergeSites();

        assertThat(checkOperations(model.operations, false).violationCounts())
                .containsKey(ViolationKind.DROPPED_WRITE.getLabel());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsDroppedWriteThatIsOlderThanDeleteIfPurgesAreAllowed(boolean isPurged) {
        allowsPurges = true;
        model.upsertDocument(EAST, 5);
        model.upsertDocument(WEST, 7);
        model.dropWrite(EAST);
        model.writeDocument(EAST, OperationType.DELETE, 10, Outcome.SUCCEEDED);
        if (isPurged) {
            model.purgeTombstones();
        }
        model.upsertDocument(EAST, 20);

        assertViolations(ViolationKind.MISSING_CONFLICT_RECORD);
    }

    @Test
    void acceptsCorrectHistoriesWithDeletesIfPurgesAreAllowed() {
        allowsPurges = true;

        assertThat(checkOperations(generateHistories(0), false).violations()).isEmpty();
        assertThat(checkOperations(generateHistories(0.2), false).violations()).isEmpty();
    }

    private void createAndPurgeDocument() {
        allowsPurges = true;
        model.upsertDocument(EAST, 5);
        model.writeDocument(EAST, OperationType.DELETE, 10, Outcome.SUCCEEDED);
        model.purgeTombstones();
    }

    private CheckReport checkWithAbsentFinalReads() {
        var operations = new ArrayList<>(model.operations);
        for (Site site : Site.values()) {
            operations.add(model.createOperation(
                    site,
                    OperationType.FINAL_READ,
                    Outcome.SUCCEEDED,
                    VersionVector.EMPTY,
                    0,
                    Operation.NO_BODY,
                    Version.NONE));
        }
        return checkOperations(operations, false);
    }

    private void assertViolations(ViolationKind... expected) {
        model.convergeSites();
        assertThat(checkOperations(model.operations, false).violationCounts().keySet())
                .containsExactlyInAnyOrderElementsOf(
                        Stream.of(expected).map(ViolationKind::getLabel).toList());
    }

    private CheckReport checkOperations(List<Operation> operations, boolean allowsEarlierVersions) {
        try (var history = new History(directory)) {
            History.Recorder recorder = history.createRecorder();
            operations.forEach(recorder::recordOperation);
            recorder.flush();
            return new HistoryChecker(index -> "seed-" + index, allowsEarlierVersions, allowsPurges, new Violations())
                    .checkHistory(history);
        }
    }

    /** Generates the history of one key for each seed. */
    private List<Operation> generateHistories(double timeoutProbability) {
        var operations = new ArrayList<Operation>();
        for (int seed = 0; seed < 2_000; seed++) {
            var random = new SplittableRandom(seed);
            var history = new ModelHistory(seed);
            for (int step = 0; step < 60; step++) {
                takeRandomStep(
                        history, random, 1 + step + random.nextInt(10), random.nextDouble() < timeoutProbability);
                if (allowsPurges && seed % 2 == 0 && random.nextInt(8) == 0) {
                    history.purgeTombstones();
                    // The model would otherwise let a conditional write replace the absent document.
                    Stream.of(Site.values()).forEach(site -> history.upsertDocument(site, random.nextInt(70)));
                }
            }
            history.convergeSites();
            operations.addAll(history.operations);
        }
        return operations;
    }

    private static void takeRandomStep(ModelHistory history, SplittableRandom random, long clock, boolean timesOut) {
        Site site = random.nextBoolean() ? EAST : WEST;
        Outcome outcome = timesOut ? Outcome.INDETERMINATE : Outcome.SUCCEEDED;
        switch (random.nextInt(11)) {
            case 0, 1 -> history.writeDocument(site, OperationType.UPSERT, clock, outcome);
            case 2 ->
                history.writeDocument(
                        site, random.nextBoolean() ? OperationType.REPLACE : OperationType.DELETE, clock, outcome);
            case 3 -> history.recordIneffectiveWrite(site, timesOut ? Outcome.INDETERMINATE : Outcome.REFUSED);
            case 4, 5 -> history.readDocument(site, OperationType.READ);
            case 6, 7 -> history.testCondition(site, history.findLastReturnedCas(site));
            default -> history.deliverWrite(site);
        }
    }
}

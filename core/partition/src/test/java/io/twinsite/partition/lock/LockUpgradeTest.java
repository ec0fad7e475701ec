package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createDelete;
import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lock and its queue outlive the activation of cluster version 2. */
class LockUpgradeTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final Update EDIT_WITH_FLAGS =
            new Update.Edit(List.of(AttributeEdit.ofUpsert("carrier", "1")), new byte[1], false, 7);

    private final ClusterVersion clusterVersion = new ClusterVersion(ClusterVersion.V1);
    private final TestSite east = new TestSite(Site.EAST, TestSite.SETTINGS, clusterVersion);
    private long oldToken;

    @BeforeEach
    void lockDocument() {
        east.putDocument(KEY, "original");
        oldToken = east.lockDocument(KEY);
        east.getContext().setSiteUpgradeCheck(() -> true);
    }

    @Test
    void refusesIncrementAndEditWithFlagsUnlessSiteIsUpgraded() {
        var counter = Key.of("counter");
        east.putDocument(counter, "0");
        east.lockDocument(counter);
        east.getContext().setSiteUpgradeCheck(() -> false);

        for (Update update : List.of(new Update.Increment(1, false, 0), EDIT_WITH_FLAGS)) {
            assertThat(east.executeRequest(new Request.Write(counter, update, Condition.NONE))
                            .getErrorCode())
                    .isEqualTo(ErrorCode.OVERLOADED);
        }
        assertThat(east.getStatus().deferredCount()).isZero();
    }

    @Test
    @ExpectedFailure(messagePattern = "needs cluster_version=2")
    void delaysIncrementAtSiteWithEarlierRelease() {
        east.getContext().setSiteUpgradeCheck(() -> false);

        delaysIncrementBeforeTheUpgrade();
    }

    @Test
    void delaysIncrementBeforeTheUpgrade() {
        var counter = Key.of("counter");
        east.putDocument(counter, "0");
        long token = east.lockDocument(counter);
        var reply = east.executeRequest(new Request.Write(counter, new Update.Increment(1, false, 0), Condition.NONE));

        east.executeRequest(new Request.Unlock(counter, token));

        assertThat(east.getBody(counter)).as("after %s", reply.getResponse()).isEqualTo("1");
    }

    @Test
    void acknowledgesNoQueuedEditWithFlagsBeforeTheUpgrade() {
        var write = new Request.Write(KEY, EDIT_WITH_FLAGS, Condition.NONE, /* replyWhenQueued= */ true);

        assertThat(east.executeRequest(write).getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void storesEditWithFlagsAsVersion1PutWithFalseCondition() {
        east.executeRequest(new Request.Write(KEY, EDIT_WITH_FLAGS, Condition.NONE));

        var queues = east.getContext().getStorage().getPartition(0).getTable(Table.QUEUES.getId());
        var reader = new ByteReader(
                queues.scanRecords(new byte[0], null, 1, 1).getFirst().value());
        assertThat(reader.readByte()).as("code of a put").isEqualTo(2);
        assertThat(reader.readInt()).as("flags").isZero();
        assertThat(reader.readBytes()).as("body").isNotEmpty();
        assertThat(reader.readByte()).as("code of a CAS condition").isEqualTo(3);
        assertThat(reader.readVarLong()).as("CAS").isNegative();
        assertThat(reader.readLong()).as("arrival timestamp").isPositive();
        assertThat(reader.hasRemaining()).isFalse();
    }

    /** A leader of release 0.1 reads only the outer entry, and a rollback can elect one. */
    @Test
    @ExpectedFailure(messagePattern = "entries that release 0.1 drops")
    void queuesNoIncrementThatRollbackDrops() {
        var counter = Key.of("counter");
        east.putDocument(counter, "0");
        east.lockDocument(counter);

        east.executeRequest(new Request.Write(counter, new Update.Increment(1, false, 0), Condition.NONE));

        var queues = east.getContext().getStorage().getPartition(0).getTable(Table.QUEUES.getId());
        assertThat(queues.scanRecords(new byte[0], null, 1, 1))
                .as("entries that release 0.1 drops")
                .noneMatch(row -> isPutWithFalseCondition(row.value()));
    }

    @Test
    void appliesEditWithFlagsAfterUpgradeAndFailover() {
        east.executeRequest(new Request.Write(KEY, EDIT_WITH_FLAGS, Condition.NONE));
        upgradeAndFailOver();

        east.executeRequest(new Request.Unlock(KEY, oldToken));

        assertThat(east.getDocument(KEY).document().content().flags()).isEqualTo(7);
    }

    @Test
    @ExpectedFailure(messagePattern = "NOT_EVALUATED")
    void logsResultOfIncrementThatLosesToHolderBeforeTheUpgrade() {
        logsIncrementThatLosesToHolderBeforeTheUpgrade();

        assertThat(east.listConflicts().getFirst().bodyState()).isEqualTo(ConflictRecord.BodyState.PRESENT);
    }

    @Test
    void logsIncrementThatLosesToHolderBeforeTheUpgrade() {
        var counter = Key.of("counter");
        east.putDocument(counter, "0");
        long token = east.lockDocument(counter);
        east.executeRequest(new Request.Write(counter, new Update.Increment(1, false, 0), Condition.NONE));

        east.executeRequest(createPut(counter, "5", Condition.ofCas(token)));

        assertThat(east.getBody(counter)).isEqualTo("5");
        assertThat(east.listConflicts()).hasSize(1);
    }

    @Test
    void acceptsHolderWriteWithNegativeTokenAndThenIssuesPositiveOne() {
        east.executeRequest(createPut(KEY, "queued before"));
        upgradeAndFailOver();
        east.executeRequest(createPut(KEY, "queued after"));
        east.failOver(0);

        east.executeRequest(createPut(KEY, "scan", Condition.ofCas(oldToken)));

        assertThat(oldToken).isNegative();
        assertThat(east.getBody(KEY)).isEqualTo("scan");
        assertThat(east.listConflicts()).hasSize(2);
        assertThat(east.lockDocument(KEY)).isGreaterThanOrEqualTo(Limits.MIN_LOCK_TOKEN);
        assertThat(east.executeRequest(createPut(KEY, "stale", Condition.ofCas(oldToken)))
                        .getErrorCode())
                .isEqualTo(ErrorCode.CAS_MISMATCH);
    }

    @Test
    void queuesInsertBehindDeleteThatWasQueuedBeforeTheUpgrade() {
        east.executeRequest(createDelete(KEY, Condition.EXISTS));
        upgradeAndFailOver();

        east.executeRequest(createPut(KEY, "inserted", Condition.ABSENT));
        east.executeRequest(new Request.Unlock(KEY, oldToken));

        assertThat(east.getBody(KEY)).isEqualTo("inserted");
    }

    @Test
    void answersWriteThatWasQueuedBeforeTheUpgradeAtFailover() {
        var reply = east.executeRequest(createPut(KEY, "queued before"));

        upgradeAndFailOver();
        east.runFor(Duration.ofMillis(100));

        assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.AMBIGUOUS);
    }

    private static boolean isPutWithFalseCondition(byte[] value) {
        var reader = new ByteReader(value);
        return reader.readByte() == 2
                && reader.readInt() == 0
                && reader.readBytes().length > 0
                && reader.readByte() == 3
                && reader.readVarLong() == Long.MIN_VALUE;
    }

    private void upgradeAndFailOver() {
        clusterVersion.activateVersion(ClusterVersion.V2);
        east.failOver(0);
    }
}

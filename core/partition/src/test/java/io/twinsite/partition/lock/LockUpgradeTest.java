package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createDelete;
import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lock and its queue outlive the activation of cluster version 2. */
class LockUpgradeTest {
    private static final Key KEY = Key.of("pallet-7");

    private final ClusterVersion clusterVersion = new ClusterVersion(ClusterVersion.V1);
    private final TestSite east = new TestSite(Site.EAST, TestSite.SETTINGS, clusterVersion);
    private long oldToken;

    @BeforeEach
    void lockDocument() {
        east.putDocument(KEY, "original");
        oldToken = east.lockDocument(KEY);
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

    private void upgradeAndFailOver() {
        clusterVersion.activateVersion(ClusterVersion.V2);
        east.failOver(0);
    }
}

package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ClusterVersion;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.replication.PartitionHost.Backup;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** West, which wins ties, restores a document with a backdated write. */
class BackdatedWriteTest {
    private static final String KEY = "pallet";

    private final PartitionPair pair = new PartitionPair(
            1,
            PartitionPair.STORE_SETTINGS.withRetentions(StoreSettings.DEFAULTS.tombstoneRetention(), null),
            ReplicatorSettings.DEFAULTS);
    private final PartitionHost east = pair.east;
    private final PartitionHost west = pair.west;

    @ParameterizedTest
    @ValueSource(strings = {"overwritten", "deleted", "absent"})
    void losesToEarlierWriteInTransit(String documentState) {
        if (!documentState.equals("absent")) {
            west.writeDocument(KEY, documentState.equals("deleted") ? null : "mistake");
        }
        writeWithLinkStalled();

        west.writeBackdatedDocument(KEY, "restored");

        assertOutcome("scanned", "OTHER_SITE restored");
    }

    @Test
    void staysBackdatedInLockQueueAcrossFailover() {
        west.writeDocument(KEY, "mistake");
        writeWithLinkStalled();
        west.lockDocument(KEY, Duration.ofSeconds(5));

        west.writeBackdatedDocument(KEY, "restored");
        pair.advanceTime(Duration.ofSeconds(1));
        west.failOver();
        pair.advanceTime(Duration.ofSeconds(10));

        assertOutcome("scanned", "OTHER_SITE restored");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3600})
    void beatsVersionThatItReplaces(int clockOffsetSeconds) {
        east.clockOffsetNanos = Duration.ofSeconds(clockOffsetSeconds).toNanos();
        east.writeDocument(KEY, "mistake");
        pair.waitUntilConverged();

        west.writeBackdatedDocument(KEY, "first");
        west.writeBackdatedDocument(KEY, "second");

        assertOutcome("second");
    }

    /** Both writes count up from the replaced version, and west wins the tie. */
    @Test
    @ExpectedFailure(messagePattern = "(?s).*scanned.*restored.*")
    void losesToEarlierWriteOfDocumentDatedInFuture() {
        west.clockOffsetNanos = Duration.ofHours(1).toNanos();
        west.writeDocument(KEY, "mistake");
        writeWithLinkStalled();

        west.writeBackdatedDocument(KEY, "restored");

        assertOutcome("scanned", "OTHER_SITE restored");
    }

    @Test
    void isOrdinaryWriteBeforeClusterVersion3() {
        west.initialClusterVersion = ClusterVersion.V2;
        west.failOver();
        writeWithLinkStalled();

        west.writeBackdatedDocument(KEY, "restored");

        assertOutcome("restored", "OTHER_SITE scanned");
    }

    @Test
    void isRecordedIfItsSiteForgetsAndReplacesIt() {
        west.writeDocument(KEY, "mistake");
        Backup backup = createLaterBackup();
        west.writeBackdatedDocument(KEY, "restored");

        replaceDocumentAfterSiteRestore(backup);

        assertOutcome("new", "RECOVERY restored");
    }

    @Test
    void isNotRecordedIfItsSiteRetainsAndReplacesIt() {
        pair.waitUntilConverged();
        west.writeBackdatedDocument(KEY, "restored");
        Backup backup = createLaterBackup();
        west.writeDocument("other", "forgotten");

        replaceDocumentAfterSiteRestore(backup);

        assertOutcome("new");
    }

    private void writeWithLinkStalled() {
        pair.waitUntilConverged();
        pair.advanceTime(Duration.ofSeconds(1));
        pair.setLinkStalled(true);
        east.writeDocument(KEY, "scanned");
        pair.advanceTime(Duration.ofSeconds(1));
    }

    /** Returns a copy of west whose hybrid clock has passed the earlier writes by 10 s. */
    private Backup createLaterBackup() {
        pair.advanceTime(Duration.ofSeconds(10));
        west.writeDocument("other", "retained");
        pair.waitUntilConverged();
        return west.createBackup();
    }

    private void replaceDocumentAfterSiteRestore(Backup backup) {
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        west.restoreBackup(backup);
        west.writeDocument(KEY, "new");
    }

    private void assertOutcome(String expectedBody, String... expectedConflicts) {
        pair.waitUntilConverged();
        assertThat(east.readDocuments().get(KEY).body()).isEqualTo(expectedBody);
        assertThat(pair.describeConflicts()).containsExactly(expectedConflicts);
    }
}

package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.testing.ExpectedFailure;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestoredQueueTest {
    private static final Key KEY = Key.of("pallet");

    private final PartitionPair pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);

    /** No disk holds the holder's write or the refusal, so the state equals that after a power loss. */
    @Test
    @ExpectedFailure(messagePattern = "body after the restore")
    void keepsWriteLostThatLostToForgottenHolder() {
        pair.east.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        var responses = new ArrayList<Response>();
        pair.east.getPartition().submit(new Request.Lock(KEY, 5000), responses::add);
        pair.east.writeDocument("pallet", "stale");
        pair.advanceTime(Duration.ofSeconds(1));
        var backup = pair.east.createBackup();
        var condition = Condition.ofCas(((Response.LockGranted) responses.getFirst()).token());
        pair.east.submitRequest(new Request.Write(KEY, new Update.Delete(), condition));
        pair.advanceTime(Duration.ofSeconds(1));
        assertThat(pair.describeConflicts()).containsExactly("LOCK_HOLDER stale");

        pair.east.outgoingFrames.clear();
        pair.east.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments().get("pallet").body())
                .as("body after the restore")
                .isNotEqualTo("stale");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "60, false", "60, true"})
    void keepsHolderWriteThatReachedOtherSite(int futureMinutes, boolean isLinkStalledAtRestore) {
        var backup = loseQueuedWritesToHolder(futureMinutes);

        pair.setLinkStalled(isLinkStalledAtRestore);
        pair.east.restoreBackup(backup);
        pair.advanceTime(Duration.ofSeconds(10));
        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments().get("pallet").body()).isEqualTo("holder");
        assertThat(pair.describeConflicts()).containsExactlyInAnyOrder("RECOVERY stale-1", "RECOVERY stale-2");
    }

    /** The replayed write counts upward from west's, which has beaten the holder's. */
    @Test
    @ExpectedFailure(messagePattern = "body after the restore")
    void keepsWriteLostThatWasQueuedBehindFutureWriteOfOtherSite() {
        pair.east.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        var responses = new ArrayList<Response>();
        pair.east.getPartition().submit(new Request.Lock(KEY, 5000), responses::add);
        pair.west.clockOffsetNanos = Duration.ofHours(1).toNanos();
        pair.west.writeDocument("pallet", "future");
        pair.advanceTime(Duration.ofSeconds(1));
        pair.east.writeDocument("pallet", "stale");
        pair.advanceTime(Duration.ofSeconds(1));
        var backup = pair.east.createBackup();
        var condition = Condition.ofCas(((Response.LockGranted) responses.getFirst()).token());
        pair.east.submitRequest(new Request.Write(KEY, new Update.Delete(), condition));
        pair.waitUntilConverged();
        assertThat(pair.describeConflicts()).contains("LOCK_HOLDER stale");

        pair.east.restoreBackup(backup);
        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments().get("pallet").body())
                .as("body after the restore")
                .isEqualTo("future");
    }

    @Test
    void issuesNoForgottenVersionOrCasAfterInheritedWrites() {
        var backup = loseQueuedWritesToHolder(60);
        var holderVersion = pair.east.readDocuments().get("pallet").version();
        long holderCas = pair.east.getCas("pallet");

        pair.setLinkStalled(true);
        pair.east.restoreBackup(backup);
        pair.advanceTime(Duration.ofSeconds(10));
        assertThat(pair.east.getCas("pallet")).isGreaterThan(holderCas);
        pair.east.writeDocument("pallet", "new");
        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments().get("pallet").body()).isEqualTo("new");
        assertThat(pair.west.readDocuments().get("pallet").version()).isGreaterThan(holderVersion);
    }

    /** Returns a copy of east's disks from before the holder's write, which has reached west. */
    private PartitionHost.Backup loseQueuedWritesToHolder(int futureMinutes) {
        pair.west.clockOffsetNanos = Duration.ofMinutes(futureMinutes).toNanos();
        pair.west.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        pair.west.clockOffsetNanos = 0;
        var responses = new ArrayList<Response>();
        pair.east.getPartition().submit(new Request.Lock(KEY, 5000), responses::add);
        pair.east.writeDocument("pallet", "stale-1");
        pair.east.writeDocument("pallet", "stale-2");
        pair.advanceTime(Duration.ofSeconds(1));
        var backup = pair.east.createBackup();
        var condition = Condition.ofCas(((Response.LockGranted) responses.getFirst()).token());
        pair.east.submitRequest(
                new Request.Write(KEY, new Update.Put(0, "holder".getBytes(StandardCharsets.UTF_8)), condition));
        pair.waitUntilConverged();
        assertThat(pair.describeConflicts()).containsExactly("LOCK_HOLDER stale-1", "LOCK_HOLDER stale-2");
        return backup;
    }
}

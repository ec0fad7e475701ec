package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.replicator.api.ReplicatorSettings;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In each test, the last parameter set is the edge case and the others are controls. */
class RecoveryEdgeCaseTest {
    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void logsLoserThatWaitsForLockDuringRebuild(boolean isLocked, boolean isRebuilt) {
        var pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
        pair.west.writeDocument("pallet", "initial");
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        pair.east.writeDocument("pallet", "east-loser");
        pair.advanceTime(Duration.ofMillis(200));
        pair.west.writeDocument("pallet", "west-winner");
        if (isLocked) {
            pair.west.lockDocument("pallet", Duration.ofSeconds(10));
        }
        pair.advanceTime(Duration.ofMillis(200));
        if (isRebuilt) {
            pair.west.startRebuild();
        }
        pair.advanceTime(Duration.ofMillis(200));

        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments().get("pallet").body()).isEqualTo("west-winner");
        assertThat(pair.east.listConflicts()).isEmpty();
        assertThat(pair.west.listConflicts())
                .extracting(conflict -> PartitionHost.decodeBody(conflict.loserContent()))
                .containsExactly("east-loser");
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void sendsDiscardedBacklogToSiteWithoutDictionary(boolean isOverBudget, boolean isWiped) {
        var pair = new PartitionPair(
                1,
                PartitionPair.STORE_SETTINGS.withBacklogBudget(isOverBudget ? 100 : Long.MAX_VALUE),
                ReplicatorSettings.DEFAULTS);
        for (int index = 0; index < 200; index++) {
            pair.east.writeDocument("sample-" + index, "body-" + index);
        }
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        pair.east.failOver();
        String body = "{\"sku\":\"A-1\",\"state\":\"IN_TRANSIT\"},".repeat(1500);
        pair.east.writeDocument("repeated", "first");
        for (int index = 0; index < 2500; index++) {
            pair.east.writeDocument("manifest-" + index, body);
            if (index % 100 == 0) {
                pair.advanceTime(Duration.ofMillis(100));
            }
        }
        pair.east.writeDocument("repeated", "second");
        for (int index = 0; index < 500; index++) {
            pair.east.writeDocument("pallet-" + index, "body");
        }
        pair.advanceTime(Duration.ofSeconds(3));
        if (isWiped) {
            pair.west.restoreBackup(PartitionHost.createEmptyBackup());
        }

        pair.setLinkStalled(false);
        for (int second = 0; second < 300; second++) {
            pair.advanceTime(Duration.ofSeconds(1));
            pair.west.createBackup(); // Flushes the engine, which would otherwise report pressure.
        }

        assertThat(pair.west.getStatus().documentCount())
                .as(() -> pair.east.getStatus() + " " + pair.west.getStatus())
                .isEqualTo(pair.east.getStatus().documentCount());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsPurgedDocumentDeletedAfterRestore(boolean hasFailoverDuringOutage) {
        var pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, ReplicatorSettings.DEFAULTS);
        pair.west.writeDocument("other", "1");
        pair.waitUntilConverged();
        pair.setLinkStalled(true);
        if (hasFailoverDuringOutage) {
            pair.west.failOver();
        }
        pair.west.writeDocument("pallet", "cancelled");
        pair.advanceTime(Duration.ofMillis(200));
        var backup = pair.west.createBackup();
        pair.waitUntilConverged();
        pair.east.writeDocument("pallet", null);
        pair.advanceTime(Duration.ofSeconds(5));
        pair.waitUntilConverged();
        assertThat(pair.east.readDocuments()).containsOnlyKeys("other");

        pair.west.restoreBackup(backup);
        pair.advanceTime(Duration.ofSeconds(5));
        pair.waitUntilConverged();

        assertThat(pair.east.readDocuments()).containsOnlyKeys("other");
    }
}

package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.ConflictRecord.BodyState;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.ResourceLimits;
import io.twinsite.replicator.api.ReplicatorSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElisionTest {
    private static final String KEY = "pallet-7";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logsExactlyTheElidedWritesThatWouldHaveLostWithTheirBodies(boolean targetLocked) {
        var pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, PartitionPair.ALWAYS_ELIDING);
        writeConflictingBacklog(pair);
        if (targetLocked) {
            pair.west.lockDocument(KEY, Duration.ofSeconds(5));
        }

        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments().get(KEY).body()).isEqualTo("east-4");
        assertThat(pair.west.listConflicts())
                .extracting(conflict -> PartitionHost.decodeBody(conflict.loserContent()))
                .containsExactly("east-1", "east-2");
        assertThat(pair.west.getStatus().changeSequence())
                .as("east-3 is applied through east-4")
                .isEqualTo(2);
    }

    @Test
    void purgeRetainsRecordsUntilTheirBodiesArrive() {
        var pair = new PartitionPair(1, PartitionPair.STORE_SETTINGS, PartitionPair.ALWAYS_ELIDING);
        writeConflictingBacklog(pair);
        pair.setLinkStalled(false);
        for (int turn = 0; turn < 10_000 && pair.west.listConflicts().isEmpty(); turn++) {
            pair.advanceTime(Duration.ofMillis(20));
        }
        pair.setLinkStalled(true);
        assertThat(pair.west.listConflicts())
                .extracting(ConflictRecord::bodyState)
                .containsExactly(BodyState.PENDING, BodyState.PENDING);

        var responses = new ArrayList<Response>();
        pair.west.getPartition().purgeConflicts(ConflictFilter.ALL, responses::add);
        pair.advanceTime(Duration.ofSeconds(1));
        pair.waitUntilConverged();
        assertThat(pair.west.listConflicts())
                .extracting(conflict -> PartitionHost.decodeBody(conflict.loserContent()))
                .containsExactly("east-1", "east-2");

        pair.west.getPartition().purgeConflicts(ConflictFilter.ALL, responses::add);
        pair.advanceTime(Duration.ofSeconds(1));
        assertThat(responses).extracting("recordCount", "retainedCount").containsExactly(tuple(0L, 2L), tuple(2L, 0L));
    }

    @Test
    void discardsReplacedBodiesOverBudgetAndStillLogsLosers() {
        var pair =
                new PartitionPair(1, PartitionPair.STORE_SETTINGS.withBacklogBudget(100), ReplicatorSettings.DEFAULTS);
        writeConflictingBacklog(pair);
        pair.advanceTime(Duration.ofSeconds(2));

        pair.waitUntilConverged();

        assertThat(pair.west.readDocuments().get(KEY).body()).isEqualTo("east-4");
        assertThat(pair.west.listConflicts())
                .extracting(ConflictRecord::bodyState)
                .containsExactly(BodyState.DISCARDED, BodyState.DISCARDED);
        assertThat(pair.east.listConflicts())
                .extracting(ConflictRecord::bodyState)
                .containsExactly(BodyState.PRESENT);
    }

    @Test
    void shrinksBacklogOfManyRanges() {
        var pair = new PartitionPair(
                1, PartitionPair.STORE_SETTINGS.withBacklogBudget(1 << 20), ReplicatorSettings.DEFAULTS);
        pair.setLinkStalled(true);
        for (int index = 0; index < 10_000; index++) {
            String body = pair.random.longs(60).mapToObj(Long::toHexString).collect(Collectors.joining());
            pair.east.writeDocument("pallet-" + index % 100, body);
            if (index % ResourceLimits.MAX_ACTIVE_REQUESTS_PER_PARTITION == 0) {
                pair.advanceTime(Duration.ofMillis(500));
            }
        }

        pair.advanceTime(Duration.ofMillis(1500)); // 3 s after the first write.

        assertThat(pair.east.getStatus().lastSequence()).isGreaterThanOrEqualTo(10_000);
        assertThat(pair.east.getPartition().getOutboundStream().getBacklogBytes())
                .isLessThan(1 << 20);
        pair.waitUntilConverged();
    }

    private static void writeConflictingBacklog(PartitionPair pair) {
        pair.setLinkStalled(true);
        for (String body : List.of("east-1", "east-2", "west-1", "east-3", "east-4")) {
            (body.startsWith("east") ? pair.east : pair.west).writeDocument(KEY, body);
            pair.advanceTime(Duration.ofMillis(100));
        }
    }
}

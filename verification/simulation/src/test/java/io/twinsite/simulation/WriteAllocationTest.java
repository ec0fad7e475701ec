package io.twinsite.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Metadata;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.api.WriteCallback;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.raft.RaftSettings;
import io.twinsite.shard.admission.RequestBatch;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.storage.wal.WalOptions;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Bounds what the shards' threads allocate for one write and its two imports, over all six copies, from a batch of requests
 * to the responses. {@code benchmarks/profile.sh} measures whole processes.
 */
class WriteAllocationTest {
    private static final long MAX_BYTES_PER_WRITE = 1000;

    private static final int KEY_COUNT = 2048;
    private static final int BATCH_SIZE = 32;
    private static final int MAX_ROUND_COUNT = 30;
    private static final byte[] IMPORT_JSON =
            "{\"timestamp\":\"1800000000000000000\",\"site\":\"east\"}".getBytes(UTF_8);

    /** Keys of one partition, so that a batch has one leader. */
    private static final List<Key> KEYS = IntStream.iterate(0, index -> index + 1)
            .mapToObj(ScenarioCluster::createKey)
            .filter(key -> key.getPartition(ScenarioCluster.PARTITION_COUNT) == 0)
            .limit(KEY_COUNT)
            .toList();

    @RegisterExtension
    final ScenarioCluster scenario = new ScenarioCluster(
            StoreSettings.DEFAULTS,
            RaftSettings.createDefault(ScenarioCluster.PARTITION_COUNT),
            new WalOptions(1, 8 << 20, 8));

    private final RequestBatch batch = new RequestBatch();
    private final long[] casValues = new long[KEY_COUNT];

    /** About what a document of 1 KB is compressed to. */
    private final byte[] body = new byte[256];

    private final List<Call> calls =
            IntStream.range(0, KEY_COUNT).mapToObj(Call::new).toList();
    private int unansweredCount;

    /** Is reused, as the KV port's callbacks are. */
    private final class Call implements WriteCallback {
        private final int keyIndex;

        Call(int keyIndex) {
            this.keyIndex = keyIndex;
        }

        @Override
        public void prepareWrite(Metadata written, boolean imported) {
            casValues[keyIndex] = written.cas();
        }

        @Override
        public void completeWrite() {
            unansweredCount--;
        }

        @Override
        public void accept(Response response) {
            casValues[keyIndex] = ((Response.Written) response).cas();
            unansweredCount--;
        }
    }

    // The compiler removes more allocations with each round, so the first round within the bound decides.
    @Test
    void allocatesWithinBoundPerWrite() {
        var meter = scenario.getCluster().getAllocationMeter();
        new SplittableRandom(1).nextBytes(body);
        long bytesPerWrite = Long.MAX_VALUE;

        for (int round = 0; round < MAX_ROUND_COUNT && bytesPerWrite > MAX_BYTES_PER_WRITE; round++) {
            meter.startCounting();
            writeAndImportAllKeys();
            bytesPerWrite = meter.getAllocatedBytes() / KEY_COUNT;
        }

        assertThat(bytesPerWrite).isBetween(1L, MAX_BYTES_PER_WRITE);
    }

    private void writeAndImportAllKeys() {
        submitForAllKeys(Site.EAST, body, (write, _) -> write.setPut(Condition.NONE, 0, body.length));
        scenario.getCluster().getScheduler().runFor(Duration.ofMillis(150));
        // A replicated write gets the same CAS, which is its timestamp, at the other site.
        long[] writtenCasValues = casValues.clone();
        for (Site site : Site.values()) {
            submitForAllKeys(
                    site,
                    IMPORT_JSON,
                    (write, index) -> write.setImport(
                            Condition.ofCas(writtenCasValues[index]), "_import", true, IMPORT_JSON.length));
        }
    }

    private void submitForAllKeys(Site site, byte[] value, ObjIntConsumer<SmallWrite> setter) {
        var process = scenario.getCluster()
                .findLeader(new GroupId(site, 0))
                .orElseThrow()
                .process();
        for (int index = 0; index < KEY_COUNT; index++) {

            batch.getValues().writeRaw(value, 0, value.length);
            setter.accept(batch.addSmallWrite(KEYS.get(index), calls.get(index)), index);
            unansweredCount++;
            if (batch.getRequestCount() == BATCH_SIZE) {
                process.deliverInput(0, shard -> shard.submitBatch(batch));
                scenario.getCluster().getScheduler().runFor(Duration.ofNanos(500_000));
                batch.clear();
            }
        }
        scenario.waitUntil(() -> unansweredCount == 0);
    }
}

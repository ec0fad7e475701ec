package io.twinsite.distribution.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiException;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import io.twinsite.tools.load.BulkLoader;
import io.twinsite.tools.load.ContentClient;
import io.twinsite.tools.load.ContentWrite;
import io.twinsite.tools.load.LoadResult;
import io.twinsite.tools.load.RecordReader;
import io.twinsite.tools.load.WriteOutcome;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LoadFailoverIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final int KEY_COUNT = 12_000;
    private static final int EXISTING_KEY_COUNT = 1000;

    @Test
    void countsEveryRecordOnceWhenLeaderIsKilled() throws IOException {
        List<String> lines = formatLines("first");
        loadLines(lines.subList(KEY_COUNT - EXISTING_KEY_COUNT, KEY_COUNT), false, () -> {});

        LoadResult inserted = loadLines(lines, false, CLUSTER.getNode("east-2")::kill);
        CLUSTER.startNodes("east-2");
        CLUSTER.waitUntilHealthy();
        LoadResult replaced = loadLines(formatLines("second"), true, CLUSTER.getNode("east-3")::kill);

        assertThat(inserted.error()).isNull();
        assertThat(inserted.loadedCount()).isEqualTo(KEY_COUNT - EXISTING_KEY_COUNT);
        assertThat(inserted.skippedCount()).isEqualTo(EXISTING_KEY_COUNT);
        assertThat(replaced.error()).isNull();
        assertThat(replaced.loadedCount()).isEqualTo(KEY_COUNT);
        assertThat(inserted.retriedCount() + replaced.retriedCount()).isPositive();
        String export = CLUSTER.runTwinsite("export", "--key-prefix=load-")
                .assertSuccess()
                .stdout();
        assertThat(export.replace("\t \t", "").lines().sorted())
                .isEqualTo(formatLines("second").stream().sorted().toList());
    }

    @Test
    @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void connectsWhileNodeIsPaused() {
        CLUSTER.getNode("east-1").pause();
        try (var client = new ContentClient(CLUSTER.getClusterFile(), "east")) {
            var write = new ContentWrite(Key.of("paused"), Content.ofRaw(0, new byte[1]), ContentWrite.Mode.INSERT);

            assertThat(client.sendWrite(write).join().status()).isEqualTo(WriteOutcome.Status.WRITTEN);
        } finally {
            CLUSTER.getNode("east-1").resume();
        }
    }

    /** The HTTP client's own timeout is 90 s. This runs last, because it moves leaderships at west. */
    @Test
    @Order(Integer.MAX_VALUE)
    @Timeout(value = 80, unit = TimeUnit.SECONDS, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void abandonsHttpWritesAtPausedLeader() {
        var content = new Content(7, Content.RAW, new byte[1], Attributes.fromMap(new TreeMap<>(Map.of("dock", "1"))));
        var outcomes = new ConcurrentLinkedQueue<WriteOutcome>();
        var keyIndex = new AtomicInteger();
        var isPaused = new AtomicBoolean();
        try (var client = new ContentClient(CLUSTER.getClusterFile(), "west")) {
            try (var writers = Executors.newVirtualThreadPerTaskExecutor()) {
                IntStream.range(0, 256)
                        .forEach(_ -> writers.execute(() -> {
                            while (!isPaused.get()) {
                                var key = Key.of("http-" + keyIndex.incrementAndGet());
                                outcomes.add(client.sendWrite(new ContentWrite(key, content, ContentWrite.Mode.INSERT))
                                        .join());
                            }
                        }));
                Conditions.waitUntilAsserted(() -> assertThat(outcomes.size()).isGreaterThan(1000));
                CLUSTER.getNode("west-2").pause();
                isPaused.set(true);
            }

            assertThat(outcomes)
                    .hasSize(keyIndex.get())
                    .allMatch(outcome -> outcome.status() == WriteOutcome.Status.WRITTEN)
                    .anyMatch(WriteOutcome::hadUnansweredAttempt);
        } finally {
            CLUSTER.getNode("west-2").resume();
        }
    }

    @Test
    void refusesWriteWithRevokedFenceAtBothPorts() {
        var key = Key.of("fenced");
        var timeout = Duration.ofMinutes(1);
        var eventLoops = KvClient.createEventLoops(1);
        try (var kv = KvClient.connect(eventLoops.next(), CLUSTER.getClusterFile(), "west");
                var http = ApiClient.forSite(CLUSTER.getClusterFile(), "west")) {
            long fence = kv.submitRequest(KvRequest.ofRenewFence(key, 0), timeout)
                    .join()
                    .cas();
            kv.submitRequest(KvRequest.ofRenewFence(key, fence), timeout).join();

            var response = kv.submitRequest(KvRequest.ofUpsert(key, new byte[1]).withFence(fence), timeout);

            assertThat(response.join().partitionOrStatus()).isEqualTo(KvStatus.FENCED);
            var request = createContentRequest("fenced").setHeader(ApiHeaders.WRITE_FENCE, Long.toString(fence));
            assertThatThrownBy(() -> http.fetchBytes(request))
                    .isInstanceOfSatisfying(
                            ApiException.class,
                            refusal -> assertThat(refusal.getCode()).isEqualTo(ProblemCode.FENCED));
        } finally {
            KvClient.shutDownEventLoops(eventLoops);
        }
    }

    /** A paused node would otherwise forward its buffered writes after the load has resolved them. */
    @Test
    void forwardsNoLeaderOnlyWrite() {
        var request = createContentRequest("leader-only").setHeader(ApiHeaders.LEADER_ONLY, "true");

        Stream<Integer> statusCodes = Stream.of("west-1", "west-2", "west-3").map(name -> {
            try (var client = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse(name))) {
                return client.sendRequest(request).statusCode();
            }
        });

        assertThat(statusCodes).containsExactlyInAnyOrder(200, 503, 503);
    }

    private static ApiRequest createContentRequest(String key) {
        var body = new ByteWriter();
        body.writeByte(PartitionPage.FORMAT_VERSION);
        Content.ofRaw(0, new byte[1]).writeTo(body);
        return ApiRequest.put(ApiPaths.CONTENT, key).setBody(body.toByteArray());
    }

    /** Every tenth line has flags and an attribute, which only HTTP can write together. */
    private static List<String> formatLines(String body) {
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "{\"key\":\"load-%d\",%s\"body\":\"%s\"}"
                        .formatted(index, index % 10 == 0 ? "\"flags\":7,\"attributes\":{\"dock\":1}," : "", body))
                .toList();
    }

    /** Runs {@code fault} once a quarter of the keys are complete, while the window of writes is full. */
    private static LoadResult loadLines(List<String> lines, boolean overwrite, Runnable fault) throws IOException {
        var input = new ByteArrayInputStream(String.join("\n", lines).getBytes(UTF_8));
        var isFaultInjected = new AtomicBoolean();
        try (var client = new ContentClient(CLUSTER.getClusterFile(), "east")) {
            return new BulkLoader(client::sendWrite, overwrite).loadRecords(new RecordReader(input, null), count -> {
                if (count >= KEY_COUNT / 4 && !isFaultInjected.getAndSet(true)) {
                    fault.run();
                }
            });
        }
    }
}

package io.twinsite.benchmarks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import io.twinsite.bench.workload.BodySize;
import io.twinsite.bench.workload.DocumentGenerator;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Times closed loops of one operation at east, and prints one line for each. Meanwhile a second client, the probe,
 * sends small writes at a fixed rate; their latency shows whether the operation stalls other clients. The CPU time is that
 * of all nodes, and includes the probe's writes.
 */
public final class OperationBenchmark {
    private static final int PROBE_INTERVAL_MILLIS = 2;
    private static final int PROBE_KEY_COUNT = 10_000;
    private static final int PROBE_BODY_BYTES = 1_000;
    private static final Duration DELAY_AFTER_PRELOAD = Duration.ofSeconds(1);

    private final EventLoopGroup eventLoops = KvClient.createEventLoops(2);
    private final KvClient probeClient;
    private final Operations operations;
    private final Duration duration;
    private final List<ProcessHandle> nodeProcesses;

    private record Workload(Operations.Type type, int bodyBytes, int clientCount, int keyCount) {
        static Workload parse(String text) {
            String[] fields = text.split(":", -1);
            return new Workload(
                    Operations.Type.valueOf(fields[0].toUpperCase(Locale.ROOT)),
                    Integer.parseInt(fields[1]),
                    Integer.parseInt(fields[2]),
                    Integer.parseInt(fields[3]));
        }
    }

    private OperationBenchmark(Path clusterFile, Duration duration) {
        var cluster = ClusterFile.read(clusterFile);
        String directoryPrefix = clusterFile.toAbsolutePath().getParent() + "/";
        this.nodeProcesses = ProcessHandle.allProcesses()
                .filter(process -> isNodeProcess(process, directoryPrefix))
                .toList();
        this.probeClient = KvClient.connect(eventLoops.next(), cluster, Site.EAST.getName());
        this.operations = new Operations(KvClient.connect(eventLoops.next(), cluster, Site.EAST.getName()), cluster);
        this.duration = duration;
    }

    /** Arguments: cluster.json, the seconds per workload, and workloads as OPERATION:BODY_BYTES:CLIENTS:KEYS. */
    public static void main(String[] arguments) {
        var benchmark = new OperationBenchmark(Path.of(arguments[0]), Duration.ofSeconds(Long.parseLong(arguments[1])));
        for (String workload : List.of(arguments).subList(2, arguments.length)) {
            System.out.println(workload + " " + benchmark.runWorkload(Workload.parse(workload)));
        }
    }

    private String runWorkload(Workload workload) {
        String keyPrefix = KeySpace.generatePrefix();
        byte[] body = generateBody(workload.bodyBytes());
        runClients(workload.clientCount(), clientIndex -> {
            for (int index = clientIndex; index < workload.keyCount(); index += workload.clientCount()) {
                operations.executeOperation(Operations.Type.KV_UPSERT, keyPrefix + index, body);
            }
        });
        LockSupport.parkNanos(DELAY_AFTER_PRELOAD.toNanos());

        var latencies = new LatencyRecorder();
        long startCpuNanos = sumNodeCpuNanos();
        long startNanos = System.nanoTime();
        LatencyRecorder probeLatencies = probeDuring(() -> runClients(workload.clientCount(), clientIndex -> {
            long index = clientIndex;
            for (; System.nanoTime() - startNanos < duration.toNanos(); index += workload.clientCount()) {
                long sendNanos = System.nanoTime();
                String key = keyPrefix + index % workload.keyCount();
                latencies.recordResponse(sendNanos, operations.executeOperation(workload.type(), key, body));
            }
        }));
        return "operations_per_second=%.1f cpu_us=%.0f %s probe: %s"
                .formatted(
                        latencies.computeSuccessRate(System.nanoTime() - startNanos),
                        (double) (sumNodeCpuNanos() - startCpuNanos) / 1e3 / (double) latencies.getSuccessCount(),
                        latencies.formatSummary(),
                        probeLatencies.formatSummary());
    }

    private static boolean isNodeProcess(ProcessHandle process, String directoryPrefix) {
        String commandLine = process.info().commandLine().orElse("");
        return commandLine.contains("ServerMain --config " + directoryPrefix);
    }

    private long sumNodeCpuNanos() {
        return nodeProcesses.stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private LatencyRecorder probeDuring(Runnable action) {
        var latencies = new LatencyRecorder();
        var unansweredWrites = new Phaser(1);
        byte[] body = generateBody(PROBE_BODY_BYTES);
        Runnable sendWrite = () -> {
            long sendNanos = System.nanoTime();
            Key key = Key.of("probe:" + ThreadLocalRandom.current().nextInt(PROBE_KEY_COUNT));
            unansweredWrites.register();
            probeClient.submitRequest(KvRequest.ofUpsert(key, body), Operations.TIMEOUT, response -> {
                latencies.recordResponse(sendNanos, Operations.isSuccess(response));
                unansweredWrites.arriveAndDeregister();
            });
        };
        try (var timer = Executors.newSingleThreadScheduledExecutor()) {
            var _ = timer.scheduleAtFixedRate(sendWrite, 0, PROBE_INTERVAL_MILLIS, MILLISECONDS);
            action.run();
        }
        unansweredWrites.arriveAndAwaitAdvance();
        return latencies;
    }

    private static void runClients(int clientCount, IntConsumer client) {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, clientCount).forEach(index -> threads.execute(() -> client.accept(index)));
        }
    }

    private static byte[] generateBody(int bodyBytes) {
        return new DocumentGenerator(new BodySize(bodyBytes, false), new SplittableRandom())
                .generateBody(Key.of("body"), 1);
    }
}

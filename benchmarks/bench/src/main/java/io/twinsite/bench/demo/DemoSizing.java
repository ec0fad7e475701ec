package io.twinsite.bench.demo;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.twinsite.protocol.config.NodeConfig;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The size of a demo that fits into {@code cpuCount} CPUs. */
public record DemoSizing(int cpuCount) {
    private static final int RATE_PER_CPU = 100;
    private static final int MAX_RATE = 5_000;

    /** Elections, handshakes and the catch-up of a restarted node cost CPU time per partition. */
    private static final int PARTITIONS_PER_CPU = 16;

    private static final int FULL_SIZE_CPU_COUNT = 24;
    private static final long PROBE_NANOS = MILLISECONDS.toNanos(300);

    /** Measures how many CPUs this process obtains, which other programs can make fewer than it may use. */
    public static DemoSizing measureMachine() {
        long endNanos = System.nanoTime() + PROBE_NANOS;
        List<CompletableFuture<Long>> probes = Stream.generate(() -> CompletableFuture.supplyAsync(
                        () -> measureCpuNanos(endNanos),
                        task -> Thread.ofPlatform().start(task)))
                .limit(Runtime.getRuntime().availableProcessors())
                .toList();
        long cpuNanos = probes.stream().mapToLong(CompletableFuture::join).sum();
        return new DemoSizing(Math.clamp(Math.round((double) cpuNanos / PROBE_NANOS), 1, probes.size()));
    }

    /** Returns the writes per second at each site. */
    public int getRate() {
        return Math.min(MAX_RATE, RATE_PER_CPU * cpuCount);
    }

    public int getPartitionCount() {
        return cpuCount >= FULL_SIZE_CPU_COUNT
                ? NodeConfig.DEFAULT_PARTITION_COUNT
                : Integer.highestOneBit(PARTITIONS_PER_CPU * cpuCount);
    }

    private static long measureCpuNanos(long endNanos) {
        while (System.nanoTime() - endNanos < 0) {
            Thread.onSpinWait();
        }
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}

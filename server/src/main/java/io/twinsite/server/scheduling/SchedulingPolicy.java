package io.twinsite.server.scheduling;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps background work from delaying requests, without privileges; journal/hot-path.md has the measurements.
 *
 * <p>Background threads get a lower weight. The log and shard threads get short time slices, which let them preempt
 * when they wake. The JIT compiler keeps its weight until it is warm, because a node that starts under load cannot keep
 * up without its output.
 *
 * <p>With {@code pinsShards}, each shard gets its own CPUs: otherwise two shards that wake each other end up sharing one
 * CPU, while a background thread has another to itself.
 *
 * <p>Threads are found by name, because the JVM and RocksDB start some of them.
 */
public final class SchedulingPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(SchedulingPolicy.class);

    /** The collector's threads run while the shards are stopped, and are spread in the same way. */
    private static final Pattern SPREAD_THREAD_NAME = Pattern.compile("(?:shard-|GC Thread#)(\\d+)");

    private static final Duration BACKGROUND_SLICE = Duration.ofNanos(300_000);

    /** By then the write path is compiled, and a recompilation would take half a CPU from a shard. */
    private static final Duration COMPILER_WARM_UP_CPU_TIME = Duration.ofSeconds(20);

    private static final int WARM_COMPILER_NICE_INCREMENT = 6;

    private record Priority(Pattern threadName, int niceIncrement, Duration slice) {}

    /** The first match applies. The last resets an inherited slice; lowering an inherited nice value needs privileges. */
    private static final List<Priority> PRIORITIES = List.of(
            new Priority(Pattern.compile("wal-\\d"), 0, Duration.ofNanos(100_000)),
            new Priority(SPREAD_THREAD_NAME, 0, Duration.ofMillis(1)),
            new Priority(Pattern.compile("engine-flush|rocksdb:"), 10, BACKGROUND_SLICE),
            new Priority(Pattern.compile("C[12] Compiler|ForkJoinPool"), 0, BACKGROUND_SLICE),
            new Priority(Pattern.compile(".*"), 0, Duration.ZERO));

    private final int shardCount;
    private final boolean pinsShards;

    public SchedulingPolicy(int shardCount, boolean pinsShards) {
        this.shardCount = shardCount;
        this.pinsShards = pinsShards;
    }

    /** Updates the threads that exist now, relative to the process's own settings. A failure costs only latency. */
    public void applyToAllThreads() {
        try {
            var process = new KernelThread(ProcessHandle.current().pid());
            int processNice = process.readNice();
            BitSet processCpus = process.readAffinity();
            KernelThread.listThreads().forEach(thread -> applyToThread(thread, processNice, processCpus));
        } catch (IOException e) {
            LOG.debug("cannot read the process's scheduling settings", e);
        }
    }

    BitSet selectCpus(String threadName, BitSet processCpus) {
        Matcher matcher = SPREAD_THREAD_NAME.matcher(threadName);
        int[] cpus = processCpus.stream().toArray();
        if (!matcher.lookingAt() || cpus.length < shardCount) {
            return processCpus;
        }
        var selectedCpus = new BitSet();
        for (int index = Integer.parseInt(matcher.group(1)) % shardCount; index < cpus.length; index += shardCount) {
            selectedCpus.set(cpus[index]);
        }
        return selectedCpus;
    }

    private static void pinThread(KernelThread thread, BitSet cpus) throws IOException {
        // Since Linux 6.2 a mask that was set explicitly no longer grows with the container's cpuset.
        if (!cpus.equals(thread.readAffinity())) {
            thread.setAffinity(cpus);
        }
    }

    private void applyToThread(KernelThread thread, int processNice, BitSet processCpus) {
        try {
            String name = thread.readName();
            Priority priority = PRIORITIES.stream()
                    .filter(candidate -> candidate.threadName().matcher(name).lookingAt())
                    .findFirst()
                    .orElseThrow();
            if (pinsShards) {
                pinThread(thread, selectCpus(name, processCpus));
            }
            boolean isWarmCompiler =
                    name.startsWith("C2 Compiler") && thread.readCpuTime().compareTo(COMPILER_WARM_UP_CPU_TIME) >= 0;
            int niceIncrement = isWarmCompiler ? WARM_COMPILER_NICE_INCREMENT : priority.niceIncrement();
            thread.setPriority(processNice + niceIncrement, priority.slice());
        } catch (IOException e) {
            LOG.debug("cannot schedule a thread, which may have ended: thread_id={}", thread.id(), e);
        }
    }
}

package io.twinsite.tools.local;

import static java.util.Objects.requireNonNullElse;

import com.sun.management.OperatingSystemMXBean;
import io.twinsite.protocol.config.ByteSize;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.config.Tuning;
import io.twinsite.protocol.http.ApiJson;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Each node's share of this machine. Explicit settings take precedence. */
public record NodeSizing(int shardCount, ByteSize heap, Tuning tuning) {
    private static final int MAX_SHARD_COUNT = 2;
    private static final int MEMORY_TO_HEAP_RATIO = 3;
    private static final int MIN_HEAP_MEBIBYTES = 256;
    private static final int MAX_HEAP_MEBIBYTES = 2048;
    private static final int MEMORY_TO_CACHE_RATIO = 8;
    private static final int MIN_CACHE_MEBIBYTES = 32;
    private static final int MAX_CACHE_MEBIBYTES = 1024;

    /** With fewer CPUs than nodes, a healthy leader can wait longer for a CPU than the default timeout. */
    private static final String OVERSUBSCRIBED_ELECTION_TIMEOUT = "3s";

    static NodeSizing computeForThisMachine(LocalSettings settings) {
        CpuList cpus = settings.nodeCpus();
        int cpuCount = cpus == null
                ? Runtime.getRuntime().availableProcessors()
                : cpus.cpus().size();
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return compute(settings, cpuCount, new ByteSize(memoryBytes));
    }

    static NodeSizing compute(LocalSettings settings, int cpuCount, ByteSize memory) {
        int nodeCount = settings.getNodeCount();
        long nodeMebibytes = memory.bytes() / ByteSize.ofMebibytes(nodeCount).bytes();
        int shardCount = computeShardCount(cpuCount, nodeCount);
        int heapMebibytes = Math.clamp(nodeMebibytes / MEMORY_TO_HEAP_RATIO, MIN_HEAP_MEBIBYTES, MAX_HEAP_MEBIBYTES);
        int cacheMebibytes =
                Math.clamp(nodeMebibytes / MEMORY_TO_CACHE_RATIO, MIN_CACHE_MEBIBYTES, MAX_CACHE_MEBIBYTES);

        var tuning = new HashMap<>(settings.tuning());
        tuning.putIfAbsent("cache_size", ByteSize.ofMebibytes(cacheMebibytes).toString());
        extendElectionTimeout(tuning, cpuCount, nodeCount);
        if (settings.nodeCpus() != null && cpuCount % nodeCount == 0) {
            // Each node has its own CPUs; see CpuList.selectShare.
            tuning.putIfAbsent("pin_shards", "true");
        }
        return new NodeSizing(
                requireNonNullElse(settings.shards(), shardCount),
                requireNonNullElse(settings.heap(), ByteSize.ofMebibytes(heapMebibytes)),
                ConfigFiles.parse("--set", ApiJson.toBytes(tuning), Path.of(""), Tuning.class, Tuning.DEFAULTS));
    }

    static int computeShardCount(int cpuCount, int nodeCount) {
        return Math.clamp(cpuCount / nodeCount, 1, MAX_SHARD_COUNT);
    }

    static void extendElectionTimeout(Map<String, String> tuning, int cpuCount, int nodeCount) {
        if (cpuCount < nodeCount) {
            tuning.putIfAbsent("election_timeout", OVERSUBSCRIBED_ELECTION_TIMEOUT);
        }
    }
}

package io.twinsite.tools.local;

import static java.util.Objects.requireNonNullElse;

import io.twinsite.protocol.config.Bandwidth;
import io.twinsite.protocol.config.ByteSize;
import io.twinsite.tools.link.LinkConditions;
import io.twinsite.tools.terminal.CommandLines;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options of {@code up} that describe a cluster. An omitted option keeps its stored or default value. */
public final class LocalClusterOptions {
    @Option(
            names = "--bucket",
            paramLabel = "NAME",
            description = "The bucket that the SDKs open (default: shipments).")
    private @Nullable String bucket;

    @Option(names = "--nodes-per-site", paramLabel = "N", description = "Nodes at each site (default: 3).")
    private @Nullable Integer nodesPerSite;

    @Option(names = "--partitions", paramLabel = "N", description = "Partition count, a power of two (default: 1024).")
    private @Nullable Integer partitions;

    @Option(names = "--base-port", paramLabel = "PORT", description = "First of 5 ports per node (default: 12000).")
    private @Nullable Integer basePort;

    @Option(names = "--link-delay", paramLabel = "DURATION", description = "One-way link delay (default: 40ms).")
    private @Nullable Duration linkDelay;

    @Option(names = "--link-bandwidth", paramLabel = "RATE", description = "Link cap per direction (default: 10Gbit).")
    private @Nullable Bandwidth linkBandwidth;

    @Option(names = "--tls", negatable = true, description = "Use TLS on every node port (default: off).")
    private @Nullable Boolean tls;

    @Option(names = "--shards", paramLabel = "N", description = "Event loops per node (default: from the CPU count).")
    private @Nullable Integer shards;

    @Option(
            names = "--heap",
            paramLabel = "SIZE",
            description = "Heap per node, such as 2GiB (default: from the memory size).")
    private @Nullable ByteSize heap;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description =
                    "A tuning key of every node, such as election_timeout=1s; an empty value restores the default.")
    private Map<String, String> tuning = new TreeMap<>();

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "An extra JVM option of every node; replaces the stored ones.")
    private @Nullable List<String> jvmOptions;

    @Option(
            names = "--node-cpus",
            paramLabel = "LIST",
            converter = CpuListConverter.class,
            description = "Pin the nodes to CPUs, such as 0-11; split among them if the count divides evenly.")
    private @Nullable CpuList nodeCpus;

    @Option(
            names = "--link-cpus",
            paramLabel = "LIST",
            converter = CpuListConverter.class,
            description = "Pin the link emulator to CPUs.")
    private @Nullable CpuList linkCpus;

    /** Parses options written as on the command line, such as {@code --partitions=16}. */
    public static LocalClusterOptions parse(String... arguments) {
        var options = new LocalClusterOptions();
        CommandLines.create(options).setOverwrittenOptionsAllowed(true).parseArgs(arguments);
        return options;
    }

    public void setJvmOptionsIfAbsent(List<String> options) {
        jvmOptions = requireNonNullElse(jvmOptions, options);
    }

    /** Sizes a new cluster for {@code cpuCount} CPUs instead of all those of this machine. */
    public void setSizeIfAbsent(int cpuCount, int partitionCount) {
        partitions = requireNonNullElse(partitions, partitionCount);
        if (nodeCpus == null) {
            int nodeCount = overrideSettings(LocalSettings.DEFAULTS).getNodeCount();
            shards = requireNonNullElse(shards, NodeSizing.computeShardCount(cpuCount, nodeCount));
            NodeSizing.extendElectionTimeout(tuning, cpuCount, nodeCount);
        }
    }

    void setBasePortIfAbsent(int port) {
        basePort = requireNonNullElse(basePort, port);
    }

    LocalSettings overrideSettings(LocalSettings stored) {
        LinkConditions link = linkDelay == null ? stored.link() : stored.link().withDelay(linkDelay);
        var mergedTuning = new TreeMap<>(stored.tuning());
        mergedTuning.putAll(tuning);
        mergedTuning.values().removeIf(String::isEmpty);
        return new LocalSettings(
                bucket == null ? stored.bucket() : bucket,
                requireNonNullElse(nodesPerSite, stored.nodesPerSite()),
                requireNonNullElse(partitions, stored.partitions()),
                requireNonNullElse(basePort, stored.basePort()),
                linkBandwidth == null ? link : link.withBandwidth(linkBandwidth),
                requireNonNullElse(tls, stored.tls()),
                shards == null ? stored.shards() : shards,
                heap == null ? stored.heap() : heap,
                mergedTuning,
                requireNonNullElse(jvmOptions, stored.jvmOptions()).stream()
                        .filter(option -> !option.isEmpty())
                        .toList(),
                nodeCpus == null ? stored.nodeCpus() : nodeCpus,
                linkCpus == null ? stored.linkCpus() : linkCpus);
    }

    static final class CpuListConverter implements ITypeConverter<CpuList> {
        @Override
        public CpuList convert(String text) {
            return CommandLines.convertValue(text, CpuList::parse);
        }
    }
}

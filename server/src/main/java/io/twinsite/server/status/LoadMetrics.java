package io.twinsite.server.status;

import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.scheduler.PressureSource;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.Shard;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Exports the time that each class of work takes on a node's shards, their memory budgets and pressure, and the refusals of its ports. */
final class LoadMetrics {
    private LoadMetrics() {}

    static MetricSnapshots createSnapshots(NodeServices services) {
        var metrics = new MetricWriter(services.self());
        metrics.addCounter(
                "buffer_refusals",
                "KV and HTTP requests that were refused for lack of buffer memory.",
                BufferBudget.getRefusalCount());
        metrics.addCounter(
                "lost_leaders",
                "Times that a replica lost its leader without a handover.",
                MetricWriter.sumValues(
                        Blocking.awaitResult(services.shards()
                                        .callAllShards(shard -> shard.getRaft().getLostLeaderCount()))
                                .stream(),
                        Long::longValue));
        var shardTimes = Blocking.awaitResult(services.shards().callAllShards(LoadMetrics::getNanosByClass));
        for (WorkClass workClass : WorkClass.values()) {
            metrics.addCounter(
                    "scheduler_" + workClass.name().toLowerCase(Locale.ROOT) + "_seconds",
                    "Time of the shard threads in this class of work, without its commits.",
                    Duration.ofNanos(
                            MetricWriter.sumValues(shardTimes.stream(), times -> times.getOrDefault(workClass, 0L))));
        }
        metrics.addGauges(
                "memory_used_bytes",
                "Reservations in a memory budget, summed over the shards.",
                "budget",
                sumBudgets(services, MemoryBudget::getUsedBytes));
        metrics.addGauges(
                "memory_limit_bytes",
                "The limit of a memory budget, summed over the shards.",
                "budget",
                sumBudgets(services, MemoryBudget::getLimitBytes));
        metrics.addGauges(
                "pressure_level",
                "The highest level among the shards, from 0 (normal) to 3 (critical).",
                "source",
                getPressureLevels(services));
        return metrics.buildSnapshots();
    }

    private static Map<String, Number> sumBudgets(NodeServices services, Function<MemoryBudget, Long> getter) {
        var bytesByPath = new TreeMap<String, Long>();
        Blocking.awaitResult(services.shards()
                        .callAllShards(shard ->
                                shard.getStoreContext().getResourceLimits().getMemory().listDescendants().stream()
                                        .collect(Collectors.toMap(MemoryBudget::getPath, getter))))
                .forEach(shardBytes -> shardBytes.forEach((path, bytes) -> bytesByPath.merge(path, bytes, Long::sum)));
        services.memory()
                .getRoot()
                .listDescendants()
                .forEach(budget -> bytesByPath.put(budget.getPath(), getter.apply(budget)));
        return Map.copyOf(bytesByPath);
    }

    private static Map<String, Number> getPressureLevels(NodeServices services) {
        var levelsBySource = new TreeMap<String, Integer>();
        Blocking.awaitResult(services.shards()
                        .callAllShards(shard -> Arrays.stream(PressureSource.values())
                                .collect(Collectors.toMap(
                                        source -> source.name().toLowerCase(Locale.ROOT),
                                        source -> shard.getScheduler()
                                                .getPressure()
                                                .getLevel(source)
                                                .getNumber()))))
                .forEach(levels -> levels.forEach((source, level) -> levelsBySource.merge(source, level, Math::max)));
        return Map.copyOf(levelsBySource);
    }

    private static Map<WorkClass, Long> getNanosByClass(Shard shard) {
        return Arrays.stream(WorkClass.values())
                .collect(Collectors.toMap(
                        Function.identity(),
                        workClass -> shard.getScheduler().getQueue(workClass).getTotalNanos()));
    }
}

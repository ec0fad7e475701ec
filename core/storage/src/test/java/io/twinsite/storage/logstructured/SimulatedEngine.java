package io.twinsite.storage.logstructured;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.storage.DocumentTable;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.EventLoop;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.memory.MemoryEnvironment;
import io.twinsite.storage.segment.SharedLog;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One boot of the production engine on simulated disks. Its shards tick as events, and so during background tasks. */
final class SimulatedEngine implements AutoCloseable {
    static final int SEGMENT_BYTES = 64 << 10;
    static final EngineOptions OPTIONS = EngineOptions.createDefault(4, 2);
    private static final Duration TICK_INTERVAL = Duration.ofMillis(20);

    private final EventLoop loop = new EventLoop(1);
    private final MemoryEnvironment environment;
    private final LogStructuredEngine engine;

    SimulatedEngine(EngineDisks disks) {
        this(disks, SEGMENT_BYTES);
    }

    SimulatedEngine(EngineDisks disks, int segmentBytes) {
        this(disks, segmentBytes, OPTIONS.flushBytes());
    }

    SimulatedEngine(EngineDisks disks, int segmentBytes, long flushBytes) {
        this(disks, segmentBytes, flushBytes, null);
    }

    SimulatedEngine(EngineDisks disks, int segmentBytes, long flushBytes, @Nullable SharedLog log) {
        environment = new MemoryEnvironment(loop, disks, log == null ? new MemoryDisk() : (MemoryDisk) log.disk());
        engine = new LogStructuredEngine(
                environment, OPTIONS.withFlushPolicy(flushBytes, OPTIONS.flushInterval()), segmentBytes, log);
        tickShards();
    }

    LogStructuredEngine getEngine() {
        return engine;
    }

    EventLoop getLoop() {
        return loop;
    }

    MemoryEnvironment getEnvironment() {
        return environment;
    }

    PartitionStorage getPartition(int partition) {
        return engine.getShard(partition % OPTIONS.shardCount()).getPartition(partition);
    }

    PartitionStorage getPartition(Key key) {
        return getPartition(key.getPartition(OPTIONS.partitionCount()));
    }

    DocumentTable getDocuments(Key key) {
        return getPartition(key).getDocuments();
    }

    void putDocument(Document document) {
        getDocuments(document.key()).putDocument(document);
        markApplied(document.key());
    }

    void removeDocument(Key key) {
        getDocuments(key).removeDocument(key);
        markApplied(key);
    }

    void flushShards() {
        for (int shardIndex = 0; shardIndex < OPTIONS.shardCount(); shardIndex++) {
            engine.getShard(shardIndex).requestFlush();
        }
        runFor(TICK_INTERVAL.multipliedBy(5));
    }

    void runFor(Duration duration) {
        loop.runFor(duration);
    }

    /** Advances the engine's clock by {@code duration} in {@code stepCount} steps of about one background round. */
    void skipTime(Duration duration, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            environment.skipTime(duration.dividedBy(stepCount));
            runFor(Duration.ofMillis(100));
        }
    }

    @Override
    public void close() {
        engine.close();
    }

    private void markApplied(Key key) {
        getPartition(key).markApplied(getPartition(key).getAppliedIndex() + 1);
    }

    private void tickShards() {
        for (int shardIndex = 0; shardIndex < OPTIONS.shardCount(); shardIndex++) {
            engine.getShard(shardIndex).tick(environment.getNanos(), _ -> {});
        }
        loop.scheduleAfter(TICK_INTERVAL.toNanos(), this::tickShards);
    }
}

package io.twinsite.storage.logstructured;

import static io.twinsite.storage.logstructured.SimulatedEngine.OPTIONS;
import static io.twinsite.storage.logstructured.SimulatedEngine.SEGMENT_BYTES;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.memory.EngineDisks;
import io.twinsite.storage.memory.MemoryDisk;
import io.twinsite.storage.segment.SharedLog;
import io.twinsite.storage.wal.ShardLog;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.storage.wal.WriteAheadLog;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One boot of an engine and its log, without Raft. An entry is a sequence of records, and commits once it is durable. */
final class LoggingEngine implements AutoCloseable {
    static final WalOptions WAL_OPTIONS = new WalOptions(OPTIONS.shardCount(), SEGMENT_BYTES, 2);

    private static final Duration STEP = Duration.ofMillis(20);

    private final WriteAheadLog wal;
    private final SimulatedEngine engine;

    /** Replays the entries that the last flush did not cover. */
    LoggingEngine(EngineDisks disks, MemoryDisk logDisk) {
        logDisk.removeAllMappings();
        wal = WriteAheadLog.open(logDisk, WAL_OPTIONS);
        var log = new SharedLog(wal, logDisk, (_, payload, consumer) -> forEachRecord(payload, consumer));
        engine = new SimulatedEngine(disks, SEGMENT_BYTES, SEGMENT_BYTES, log);
        for (int partition = 0; partition < OPTIONS.partitionCount(); partition++) {
            replayEntries(partition);
        }
    }

    SimulatedEngine getEngine() {
        return engine;
    }

    WriteAheadLog getWal() {
        return wal;
    }

    /** Commits {@code documents} in one commit, with an entry per partition, and applies them. */
    void putDocuments(List<Document> documents) {
        List<Runnable> applications = appendEntries(documents);
        commitBatches();
        applications.forEach(Runnable::run);
    }

    /** Returns the actions that apply the entries. */
    List<Runnable> appendEntries(List<Document> documents) {
        return IntStream.range(0, OPTIONS.partitionCount())
                .mapToObj(partition -> appendEntry(partition, documents))
                .toList();
    }

    /** Also compacts the log as far as its size demands and the flushes allow. */
    void runFor(Duration duration) {
        for (long step = 0; step < duration.dividedBy(STEP); step++) {
            engine.runFor(STEP);
            for (int shardIndex = 0; shardIndex < OPTIONS.shardCount(); shardIndex++) {
                engine.getEngine()
                        .getShard(shardIndex)
                        .tick(engine.getEnvironment().getNanos(), _ -> {});
                wal.getShard(shardIndex).reclaimSpace(this::compactLog);
            }
            commitBatches();
        }
    }

    @Override
    public void close() {
        engine.close();
        wal.close();
    }

    private Runnable appendEntry(int partition, List<Document> documents) {
        var writer = new ByteWriter();
        documents.stream()
                .filter(document -> document.key().getPartition(OPTIONS.partitionCount()) == partition)
                .forEach(document -> RecordWriter.writeRecord(
                        writer,
                        partition,
                        document.key(),
                        document.metadata(),
                        new ContentView().wrap(document.content())));
        ShardLog log = getLog(partition);
        long index = log.getLastIndex(partition) + 1;
        log.appendEntry(partition, index, 1, 0, writer.toByteArray());
        log.submitBatch();
        return () -> applyEntry(partition, index, writer.toByteArray());
    }

    private void replayEntries(int partition) {
        ShardLog log = getLog(partition);
        long appliedIndex = engine.getPartition(partition).getAppliedIndex();
        if (appliedIndex > log.getLastIndex(partition)) {
            log.resetLog(partition, appliedIndex, 1);
        }
        for (long index = appliedIndex + 1; index <= log.getLastIndex(partition); index++) {
            applyEntry(
                    partition,
                    index,
                    Objects.requireNonNull(log.readEntry(partition, index)).payload());
        }
    }

    private void applyEntry(int partition, long index, byte[] payload) {
        PartitionStorage storage = engine.getPartition(partition);
        forEachRecord(new ByteReader(payload), record -> storage.getDocuments().putLogged(record, index));
        storage.markApplied(index);
    }

    private void compactLog(int partition, long requestedIndex) {
        long durableIndex = engine.getPartition(partition).getDurableIndex();
        if (durableIndex < requestedIndex) {
            engine.getEngine().getShard(partition % OPTIONS.shardCount()).requestFlush();
        }
        getLog(partition).compactLog(partition, Math.min(requestedIndex, durableIndex), 1);
    }

    private void commitBatches() {
        while (wal.hasSubmittedBatches()) {
            wal.writeCommit();
            wal.syncCommit(shardIndex -> wal.getShard(shardIndex).pollDurableBatch());
        }
    }

    private ShardLog getLog(int partition) {
        return wal.getShard(partition % OPTIONS.shardCount());
    }

    private static void forEachRecord(ByteReader payload, Consumer<RecordView> consumer) {
        while (payload.hasRemaining()) {
            consumer.accept(new RecordView().wrap(payload));
        }
    }
}

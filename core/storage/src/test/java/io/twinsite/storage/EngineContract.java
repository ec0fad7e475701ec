package io.twinsite.storage;

import static io.twinsite.storage.PartitionModel.createDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that every engine must have. */
public abstract class EngineContract {
    protected static final EngineOptions OPTIONS =
            EngineOptions.createDefault(4, 2).withFlushPolicy(32 << 10, Duration.ofSeconds(1));

    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    protected StorageEngine engine;
    protected ShardStorage shard;
    protected PartitionStorage storage;
    private PartitionModel model = new PartitionModel();
    private SplittableRandom random = new SplittableRandom(1);

    /** Opens an empty engine, or, if {@link #engine} is set, the durable state that it left. */
    protected abstract StorageEngine openEngine(EngineOptions options);

    @BeforeEach
    protected void restartEngine() {
        restartEngine(OPTIONS);
    }

    protected void restartEngine(EngineOptions options) {
        closeEngine();
        engine = openEngine(options);
        shard = engine.getShard(0);
        storage = shard.getPartition(0);
    }

    @AfterEach
    protected void closeEngine() {
        if (shard != null) {
            engine.close();
            shard = null;
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3})
    void reopensAtEntryBoundaryNoOlderThanDurableIndex(long seed) {
        random = new SplittableRandom(seed);
        for (int crashIndex = 0; crashIndex < 6; crashIndex++) {
            var modelByIndex = new HashMap<Long, PartitionModel>();
            modelByIndex.put(model.getAppliedIndex(), model.copyModel());
            for (int tickIndex = 0; tickIndex < 60; tickIndex++) {
                model.applyEntries(storage, random, random.nextInt(60));
                modelByIndex.put(model.getAppliedIndex(), model.copyModel());
                shard.tick(0, _ -> {});
                model.assertMatches(storage);
            }
            long durableIndex = storage.getDurableIndex();

            restartEngine();

            assertThat(storage.getAppliedIndex()).isGreaterThanOrEqualTo(durableIndex);
            model = modelByIndex.get(storage.getAppliedIndex());
            model.assertMatches(storage);
        }
    }

    @Test
    void flushesAfterIntervalAndReportsPartition() {
        model.applyEntries(storage, random, 3);
        var flushedPartitions = new ArrayList<Integer>();

        shard.tick(0, flushedPartitions::add);
        waitUntil(() -> {
            shard.tick(OPTIONS.flushInterval().toNanos(), flushedPartitions::add);
            return storage.getDurableIndex() == 3;
        });

        assertThat(flushedPartitions).containsExactly(0);
    }

    @Test
    void keepsPartitionsWhenShardCountChanges() {
        shard = engine.getShard(1);
        storage = shard.getPartition(3);
        model.applyEntries(storage, random, 300);
        flushShard();

        restartEngine(EngineOptions.createDefault(OPTIONS.partitionCount(), 1));

        model.assertMatches(shard.getPartition(3));
        new PartitionModel().assertMatches(shard.getPartition(2));
    }

    @Test
    void exportsPointInTimeSnapshotWhileWritesContinue() {
        model.applyEntries(storage, random, 700);
        flushShard();
        model.applyEntries(storage, random, 20);
        startFlush();
        model.applyEntries(storage, random, 20);
        PartitionModel expected = model.copyModel();

        var chunks = new ArrayList<byte[]>();
        try (SnapshotExport export = storage.openExport()) {
            while (export.hasNextChunk()) {
                model.applyEntries(storage, random, 300);
                flushShard();
                chunks.add(export.readNextChunk(4000));
            }
        }
        model.assertMatches(storage);
        SnapshotImport snapshotImport = storage.beginImport();
        chunks.forEach(snapshotImport::writeChunk);
        snapshotImport.finishImport();
        tickUntil(() -> storage.getDurableIndex() == expected.getAppliedIndex());

        expected.assertMatches(storage);
        restartEngine();
        expected.assertMatches(storage);
    }

    @Test
    void reopensEmptyAfterCrashDuringImport() {
        model.applyEntries(storage, random, 300);
        List<byte[]> chunks = exportChunks(storage);
        chunks.forEach(storage.beginImport()::writeChunk);
        flushShard();

        for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
            restartEngine();
            new PartitionModel().assertMatches(storage);
            flushShard();
        }
    }

    @Test
    void refusesSnapshotWithDamagedRecord() {
        storage.getDocuments().putDocument(PartitionModel.createDocument(Key.of("pallet-7"), 1, 1000));
        byte[] chunk = exportChunks(storage).getFirst();

        chunk[chunk.length / 2] ^= 1;

        assertThatThrownBy(() -> storage.beginImport().writeChunk(chunk))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("damaged record");
    }

    @Test
    void refusesSnapshotWithMissingChunk() {
        model.applyEntries(storage, random, 300);
        List<byte[]> chunks = exportChunks(storage);

        chunks.removeFirst();

        assertThatThrownBy(() -> chunks.forEach(storage.beginImport()::writeChunk))
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void clearsPartitionWhileFlushIsInProgress() {
        model.applyEntries(storage, random, 300);
        flushShard();
        restartEngine();
        model.applyEntries(storage, random, 20);
        startFlush();

        storage.clear();
        model = new PartitionModel();
        model.applyEntries(storage, random, 5);
        shard.requestFlush();
        tickUntil(() -> storage.getDurableIndex() != 0);

        assertThat(storage.getDurableIndex()).isEqualTo(5);
        restartEngine();
        model.assertMatches(storage);
    }

    @Test
    void storesBodiesOfMaximumSize() {
        List<Document> documents = IntStream.rangeClosed(1, 2)
                .mapToObj(index -> createDocument(Key.of("large-" + index), index, Limits.MAX_BODY_BYTES))
                .toList();
        documents.forEach(storage.getDocuments()::putDocument);
        storage.markApplied(1);
        assertThat(shard.isUnderPressure()).isTrue();

        flushShard();
        assertThat(shard.isUnderPressure()).isFalse();
        restartEngine();

        documents.forEach(expected ->
                assertThat(storage.getDocuments().getDocument(expected.key())).isEqualTo(expected));
    }

    @Test
    void scansEachExistingKeyOnceWhileKeysAreInserted() {
        DocumentTable table = storage.getDocuments();
        List<Key> keys = IntStream.range(0, 1000)
                .mapToObj(index -> Key.of("old-" + index))
                .toList();
        keys.forEach(key -> table.putDocument(createDocument(key, 1, 1)));

        List<Document> scanned = PartitionModel.scanAllPages(position -> {
            random.longs(100).forEach(id -> table.putDocument(createDocument(Key.of("new-" + id), 2, 1)));
            return table.scanMetadata(position, 50);
        });

        assertThat(scanned.stream()
                        .filter(document -> document.metadata().cas() == 1)
                        .map(Document::key)
                        .toList())
                .isEqualTo(keys.stream().sorted(ScanOrder.KEY_COMPARATOR).toList());
    }

    @Test
    void keepsKeysWithEqualPositionInOnePage() {
        List<Key> keys = findKeysWithEqualPosition();
        keys.reversed().forEach(key -> storage.getDocuments().putDocument(createDocument(key, 1, 1)));

        DocumentPage page = storage.getDocuments().scanDocuments(ScanOrder.START, 1, 1);

        assertThat(page.documents()).map(Document::key).isEqualTo(keys);
    }

    @Test
    void tracksSizeOfMutationLogWhileSpilledEntriesAreTrimmed() {
        int spilledCount = 2000;
        var key = Key.of("pallet-7");
        MutationLog log = storage.getMutationLog();
        for (int sequence = 1; sequence <= spilledCount; sequence++) {
            log.appendMutation(PartitionModel.createMutation(sequence, createDocument(key, 1, 100)));
        }
        storage.markApplied(1);
        flushShard();
        long entryBytes = log.getSizeBytes() / spilledCount;

        for (int sequence : List.of(1, 300, 510, 511, 512, 1700, 1900)) {
            log.trimThrough(sequence);
            assertThat(log.getSizeBytes()).isEqualTo((spilledCount - sequence) * entryBytes);
        }

        var largeEntry = PartitionModel.createMutation(spilledCount + 1L, createDocument(key, 2, 9000));
        log.appendMutation(largeEntry);
        log.trimThrough(spilledCount - 1L);
        log.trimThrough(spilledCount);
        assertThat(log.getSizeBytes()).isEqualTo(largeEntry.getSizeBytes());
    }

    @Test
    void replacesAndTrimsMutationsWithinSpilledAndBufferedChunks() {
        var key = Key.of("pallet-7");
        MutationLog log = storage.getMutationLog();
        var expected = new ArrayList<Mutation>();
        for (int sequence = 1; sequence <= 300; sequence++) {
            int bodyBytes = sequence % 70 == 0 ? 100_000 : 100;
            expected.add(PartitionModel.createMutation(sequence, createDocument(key, 1, bodyBytes)));
            log.appendMutation(expected.getLast());
            storage.markApplied(sequence);
            if (sequence == 150) {
                flushShard();
            }
        }

        for (int index = 0; index < expected.size(); index += 3) {
            expected.set(index, expected.get(index).withoutBody(Mutation.Kind.DISCARDED));
            log.replaceMutation(expected.get(index));
        }

        for (int trimmedSequence : List.of(0, 10, 160, 170, 299)) {
            log.trimThrough(trimmedSequence);
            assertThat(log.readMutations(1, Integer.MAX_VALUE))
                    .isEqualTo(expected.subList(trimmedSequence, expected.size()));
            storage.markApplied(storage.getAppliedIndex() + 1);
            flushShard();
        }
    }

    protected void flushShard() {
        var isDurable = new AtomicBoolean();
        storage.requestFlush(() -> isDurable.set(true));
        tickUntil(isDurable::get);
    }

    protected void tickUntil(BooleanSupplier condition) {
        waitUntil(() -> {
            IntStream.range(0, OPTIONS.shardCount())
                    .forEach(index -> engine.getShard(index).tick(0, _ -> {}));
            return condition.getAsBoolean();
        });
    }

    private static void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime())
                    .as("condition timed out: timeout=%s", TIMEOUT)
                    .isLessThan(deadlineNanos);
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
        }
    }

    private void startFlush() {
        shard.requestFlush();
        shard.tick(0, _ -> {});
    }

    private List<Key> findKeysWithEqualPosition() {
        var keyByPosition = new HashMap<Long, Key>();
        while (true) {
            var key = Key.of(Long.toHexString(random.nextLong()));
            Key previous = keyByPosition.put(ScanOrder.getPosition(key), key);
            if (previous != null) {
                return Stream.of(previous, key).sorted(ScanOrder.KEY_COMPARATOR).toList();
            }
        }
    }

    private static List<byte[]> exportChunks(PartitionStorage source) {
        var chunks = new ArrayList<byte[]>();
        try (SnapshotExport export = source.openExport()) {
            while (export.hasNextChunk()) {
                chunks.add(export.readNextChunk(1000));
            }
        }
        return chunks;
    }
}

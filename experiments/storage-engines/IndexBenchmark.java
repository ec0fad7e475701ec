import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MetadataView;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.logstructured.LogStructuredEngine;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures the persistence of the index with documents without a body. The phase {@code write} loads them, overwrites
 * them uniformly, and exits without closing the engine. The phase {@code open} starts from what that has left.
 */
public final class IndexBenchmark {
    private static final int DOCUMENT_COUNT = Integer.getInteger("documents", 9_400_000);
    private static final int ROUND_COUNT = Integer.getInteger("rounds", 3);
    private static final int PARTITION_COUNT = 64, SHARD_COUNT = 2;
    private static final int PUTS_PER_TICK = 1000, SAMPLE_COUNT = 100_000;
    private static final long FIRST_TIMESTAMP = 1_800_000_000_000_000_000L >> 16 << 16;

    /**
     * Writers wait while the segments exceed this multiple of their loaded size, so that cleaning keeps up. The engine
     * rounds each of these records of 54 bytes up to 64.
     */
    private static final double MAX_SPACE_AMPLIFICATION = Integer.getInteger("spacePercent", 185) / 100.0;

    /** The garbage that the engine tolerates, its open segments and its spare files. */
    private static final long SPACE_SLACK_BYTES = 640L << 20;

    private final Path directory;
    private final StorageEngine engine;
    private final AtomicLong timestamp = new AtomicLong(FIRST_TIMESTAMP);
    private long maxSegmentBytes = Long.MAX_VALUE;

    private IndexBenchmark(Path directory) {
        this.directory = directory;
        engine = new LogStructuredEngine(directory, EngineOptions.createDefault(PARTITION_COUNT, SHARD_COUNT));
    }

    public static void main(String[] arguments) throws IOException {
        long startNanos = System.nanoTime();
        var benchmark =
                new IndexBenchmark(Files.createDirectories(Path.of(System.getProperty("directory", arguments[0]))));
        if (System.getProperty("phase", "write").equals("write")) {
            benchmark.writeDocuments();
        } else {
            benchmark.printStart(System.nanoTime() - startNanos);
        }
        Runtime.getRuntime().halt(0);
    }

    private void writeDocuments() throws IOException {
        runRound(/* isLoad= */ true);
        long loadedBytes = sumFileBytes("segments");
        maxSegmentBytes = (long) (loadedBytes * MAX_SPACE_AMPLIFICATION) + SPACE_SLACK_BYTES;
        for (int round = 1; round <= ROUND_COUNT; round++) {
            long totalBytes = -readProcessValue("io", "wchar"), segmentBytes = loadedBytes - readCleanerBytes();
            runRound(/* isLoad= */ false);
            totalBytes += readProcessValue("io", "wchar");
            segmentBytes += readCleanerBytes();
            // Each record that a put or the cleaner writes is one index change.
            double changesPerPut = (double) segmentBytes / loadedBytes;
            System.out.printf(
                    "round=%d changes_per_put=%.2f bytes_per_put=%.1f index_bytes_per_change=%.1f segment_mib=%d"
                            + " index_mib=%d rocksdb_mib=%d anonymous_bytes_per_document=%.1f%n",
                    round,
                    changesPerPut,
                    (double) totalBytes / DOCUMENT_COUNT,
                    (totalBytes - segmentBytes) / changesPerPut / DOCUMENT_COUNT,
                    sumFileBytes("segments") >> 20,
                    sumFileBytes("index") >> 20,
                    sumFileBytes("rocksdb") >> 20,
                    readProcessValue("status", "RssAnon") * 1024.0 / DOCUMENT_COUNT);
        }
    }

    private void runRound(boolean isLoad) {
        var runningShardCount = new AtomicInteger(SHARD_COUNT);
        IntStream.range(0, SHARD_COUNT).parallel().forEach(shardIndex -> {
            writeShard(shardIndex, isLoad);
            runningShardCount.decrementAndGet();
            // A segment is freed only after every shard has flushed.
            while (runningShardCount.get() > 0) {
                pauseShard(engine.getShard(shardIndex));
            }
        });
    }

    private void writeShard(int shardIndex, boolean isLoad) {
        ShardStorage shard = engine.getShard(shardIndex);
        var random = new SplittableRandom();
        int putCount = DOCUMENT_COUNT / SHARD_COUNT;
        for (int index = 0; index < putCount; index++) {
            if (index % PUTS_PER_TICK == 0) {
                boolean checksSpace = index % (100 * PUTS_PER_TICK) == 0;
                shard.tick(System.nanoTime(), _ -> {});
                while (shard.isNearPressure() || (checksSpace && sumFileBytes("segments") > maxSegmentBytes)) {
                    pauseShard(shard);
                }
            }
            int documentId = (isLoad ? index : random.nextInt(putCount)) * SHARD_COUNT + shardIndex;
            var version = new Version(timestamp.addAndGet(1 << 16), Site.EAST);
            var metadata = new DocumentMetadata(
                    version, VersionVector.EMPTY.withVersion(version), false, version.timestamp(), 1, Attributes.EMPTY);
            PartitionStorage storage = getPartition(documentId);
            storage.getDocuments().putDocument(new Document(createKey(documentId), metadata, Content.EMPTY));
            storage.markApplied(storage.getAppliedIndex() + 1);
        }
        boolean[] isDurable = {false};
        shard.getPartition(shardIndex).requestFlush(() -> isDurable[0] = true);
        while (!isDurable[0]) {
            pauseShard(shard);
        }
    }

    private void printStart(long openNanos) throws IOException {
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
        long readBytes = readProcessValue("io", "read_bytes");
        long anonymousBytes = readProcessValue("status", "RssAnon") << 10;
        int[] sample =
                new SplittableRandom().ints(SAMPLE_COUNT, 0, DOCUMENT_COUNT).toArray();
        long cachedCount = Arrays.stream(sample)
                .filter(id -> getPartition(id).getDocuments().tryReadCachedMetadata(createKey(id), new MetadataView()))
                .count();
        for (int documentId : Arrays.copyOf(sample, SAMPLE_COUNT / 100)) {
            var documents = getPartition(documentId).getDocuments();
            var view = new MetadataView();
            DocumentMetadata cached =
                    documents.tryReadCachedMetadata(createKey(documentId), view) ? view.toMetadata() : null;
            Version stored = documents.getMetadata(createKey(documentId)).version();
            if (cached != null && !cached.version().equals(stored)) {
                throw new AssertionError("wrong version state: cached=%s, stored=%s".formatted(cached, stored));
            }
        }
        System.out.printf(
                "open_s=%.1f cpu_s=%.1f read_mib=%d anonymous_bytes_per_document=%.1f version_state_percent=%.1f%n",
                openNanos / 1e9,
                cpuTime.toMillis() / 1e3,
                readBytes >> 20,
                (double) anonymousBytes / DOCUMENT_COUNT,
                100.0 * cachedCount / SAMPLE_COUNT);
    }

    private PartitionStorage getPartition(int documentId) {
        return engine.getShard(documentId % SHARD_COUNT).getPartition(documentId % PARTITION_COUNT);
    }

    private long sumFileBytes(String subdirectory) {
        File[] files = directory.resolve(subdirectory).toFile().listFiles();
        return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
    }

    private static void pauseShard(ShardStorage shard) {
        LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
        shard.tick(System.nanoTime(), _ -> {});
    }

    // Multiplying by an odd number permutes the 48-bit numbers.
    private static Key createKey(int documentId) {
        return Key.of(Long.toUnsignedString(documentId * 0x9E3779B97F4A7C15L & (1L << 48) - 1, Character.MAX_RADIX));
    }

    private static long readCleanerBytes() throws IOException {
        for (String threadId : new File("/proc/self/task").list()) {
            Path name = Path.of("/proc/self/task", threadId, "comm");
            if (Files.exists(name) && Files.readString(name).startsWith("engine-gc")) {
                return readProcessValue("task/" + threadId + "/io", "wchar");
            }
        }
        throw new IllegalStateException("no thread has the name engine-gc");
    }

    private static long readProcessValue(String fileName, String name) throws IOException {
        return Files.readAllLines(Path.of("/proc/self", fileName)).stream()
                .filter(line -> line.startsWith(name + ":"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}

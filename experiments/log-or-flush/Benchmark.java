import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Loads one design, writes until its cleaner is in a steady state, measures, and then verifies every document. */
public final class Benchmark {
    private static final int WRITES_PER_GET = 4;
    private static final int COPY_COUNT = 6;

    /** The readahead of one of Twinsite's scans. */
    private static final int SCAN_WINDOW_BYTES = 64 << 20;

    private final Store store;
    private final Workload workload = new Workload();
    private final int[] versions = new int[Settings.KEY_COUNT], importCounts = new int[Settings.KEY_COUNT];
    private final int[] keysAwaitingImport = new int[Settings.IMPORT_DELAY_WRITES];
    private final ByteBuffer readBuffer = ByteBuffer.allocateDirect(1 << 16);

    private Benchmark(Store store) {
        this.store = store;
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        new Benchmark(
                        switch (Settings.DESIGN) {
                            case "log" -> new LogStore(directory);
                            case "flush" -> new FlushStore(directory);
                            default ->
                                throw new IllegalArgumentException(
                                        "design must be log or flush: design=" + Settings.DESIGN);
                        })
                .runPhases();
    }

    private void runPhases() throws IOException {
        System.out.printf(
                "design=%s keys=%d zipf=%s space_percent=%d seed=%d%n",
                Settings.DESIGN, Settings.KEY_COUNT, Settings.ZIPF_EXPONENT, Settings.SPACE_PERCENT, Settings.SEED);
        for (int key = 0; key < Settings.KEY_COUNT; key++) {
            writeDocument(key);
        }
        for (int round = 0; round < Settings.WARM_UP_ROUNDS; round++) {
            runRounds("warm-up", 1);
        }
        runRounds("measured", Settings.MEASURED_ROUNDS);
        printExportCosts();
        for (int key = 0; key < Settings.KEY_COUNT; key++) {
            verifyField(store.contentLocations[key], key, Records.VERSION, versions[key]);
            verifyField(store.attributeLocations[key], key, Records.IMPORT_COUNT, importCounts[key]);
        }
        System.out.println("verified every document");
    }

    private void runRounds(String phase, int roundCount) throws IOException {
        Arrays.stream(Counter.values()).forEach(counter -> counter.count = 0);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long writeCount = (long) roundCount * Settings.KEY_COUNT, cpuNanos = 0, minRetainedWrites = Long.MAX_VALUE;
        int[] keys = new int[1 << 14];
        for (long batch = 0; batch < writeCount / keys.length; batch++) {
            Arrays.setAll(keys, _ -> workload.drawKey());
            cpuNanos -= threads.getCurrentThreadCpuTime();
            for (int key : keys) {
                writeDocument(key);
            }
            cpuNanos += threads.getCurrentThreadCpuTime();
            for (int index = 0; index < keys.length / WRITES_PER_GET; index++) {
                countReads(workload.drawKey());
            }
            minRetainedWrites = Math.min(minRetainedWrites, store.writeCount - store.retainedFromTime);
        }
        double scale = (double) COPY_COUNT / writeCount;
        System.out.printf(
                "%s, per write and six copies: log_bytes=%.0f flush_bytes=%.0f cleaner_bytes=%.0f"
                        + " cleaner_read_bytes=%.0f index_changes=%.1f cpu_us=%.2f;"
                        + " per get: content_reads=%.3f attribute_reads=%.3f; space=%.2f retained_writes_per_key=%.2f%n",
                phase,
                Counter.LOG_BYTES.count * scale,
                Counter.FLUSH_BYTES.count * scale,
                Counter.CLEANER_WRITTEN_BYTES.count * scale,
                Counter.CLEANER_READ_BYTES.count * scale,
                Counter.INDEX_CHANGES.count * scale,
                cpuNanos * scale / 1000,
                (double) Counter.CONTENT_READS.count / Counter.GETS.count,
                (double) Counter.ATTRIBUTE_READS.count / Counter.GETS.count,
                (double) store.diskBytes / store.mergedLiveBytes,
                (double) minRetainedWrites / Settings.KEY_COUNT);
    }

    /** Each site imports each write, so each copy stores one import per write. */
    private void writeDocument(int key) throws IOException {
        int slot = (int) (store.writeCount % keysAwaitingImport.length);
        if (store.writeCount >= keysAwaitingImport.length) {
            store.importDocument(keysAwaitingImport[slot], ++importCounts[keysAwaitingImport[slot]]);
        }
        keysAwaitingImport[slot] = key;
        store.putDocument(key, ++versions[key], workload.drawBodyBytes());
    }

    private void countReads(int key) {
        Counter.GETS.count++;
        Counter.CONTENT_READS.count += needsRead(store.contentLocations[key]) ? 1 : 0;
        if (store.attributeLocations[key] != store.contentLocations[key]) {
            Counter.ATTRIBUTE_READS.count += needsRead(store.attributeLocations[key]) ? 1 : 0;
        }
    }

    private boolean needsRead(long location) {
        Segment segment = store.getSegment(location);
        return segment != null
                && segment.isWritten()
                && store.pageCache.accessRange(segment, Records.getOffset(location), Records.getLength(location));
    }

    /** Prints what a cold export of some partitions reads, with adjacent pages merged into one read. */
    private void printExportCosts() {
        long documentBytes = store.mergedLiveBytes / Settings.KEY_COUNT;
        long windowRanks = (1L << 31) * SCAN_WINDOW_BYTES / store.mergedLiveBytes;
        long partitionRanks = (1L << 31) / Settings.PARTITION_COUNT;
        for (long rankCount : new long[] {windowRanks, partitionRanks, 5 * partitionRanks, 1L << 31}) {
            int[] keys = IntStream.range(0, Settings.KEY_COUNT)
                    .filter(key -> Workload.getScanRank(key) < rankCount)
                    .toArray();
            long[] pages = Arrays.stream(keys)
                    .mapToObj(key -> LongStream.of(store.contentLocations[key], store.attributeLocations[key]))
                    .flatMapToLong(locations -> locations.flatMap(Benchmark::listPages))
                    .sorted()
                    .toArray();
            long pageCount = 0, readCount = 0;
            for (int index = 0; index < pages.length; index++) {
                long gap = index == 0 ? Long.MAX_VALUE : pages[index] - pages[index - 1];
                pageCount += gap > 0 ? 1 : 0;
                readCount += gap > 1 ? 1 : 0;
            }
            System.out.printf(
                    "export of %.1f partitions: reads_per_document=%.4f read_bytes_per_live_byte=%.2f%n",
                    (double) rankCount / partitionRanks,
                    (double) readCount / keys.length,
                    (double) pageCount * PageCacheModel.PAGE_BYTES / keys.length / documentBytes);
        }
    }

    private static LongStream listPages(long location) {
        long start = (long) Records.getSegmentId(location) << 32 | Records.getOffset(location);
        return LongStream.rangeClosed(
                start / PageCacheModel.PAGE_BYTES,
                (start + Records.getLength(location) - 1) / PageCacheModel.PAGE_BYTES);
    }

    private void verifyField(long location, int key, int field, int expected) throws IOException {
        ByteBuffer record = store.getSegment(location)
                .readBytes(Records.getOffset(location), Records.getLength(location), readBuffer);
        Records.verifyChecksum(record, 0);
        if (record.getInt(Records.KEY) != key || record.getInt(field) != expected) {
            throw new IllegalStateException("wrong record: key=%d, field=%d, expected=%d, actual=%d"
                    .formatted(key, field, expected, record.getInt(field)));
        }
    }
}

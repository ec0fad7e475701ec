import io.twinsite.storage.wal.ShardLog;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.storage.wal.WalService;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** Measures commit latency and CPU time for several commit sizes, then recovery of the full log. */
final class WalBenchmark {
    private static final WalOptions OPTIONS = WalOptions.createDefault(1, 512L << 20);
    private static final int GROUP_COUNT = 1024;
    private static final int COMMIT_COUNT = 8000;
    private static final boolean SKIPS_PREFETCH = Boolean.getBoolean("skipPrefetch");
    private static final int[] ENTRIES_PER_COMMIT = {400, 1, 20, 100, 400};

    private final SplittableRandom random = new SplittableRandom();
    private final Semaphore commitSignal = new Semaphore(0);
    private final byte[] payload = new byte[350];

    void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        try (var service = new WalService(directory, OPTIONS)) {
            service.startWriter(_ -> commitSignal.release(), Throwable::printStackTrace);
            for (int entryCount : ENTRIES_PER_COMMIT) {
                measureCommits(service.getLog().getShard(0), entryCount);
            }
            measureReadBack(service.getLog().getShard(0));
        }
        long startNanos = System.nanoTime();
        try (var _ = new WalService(directory, OPTIONS)) {
            System.out.printf("recovery seconds=%.2f%n", (System.nanoTime() - startNanos) / 1e9);
        }
    }

    /** Reads every retained entry group by group, as the catch-up of a restarted node does. */
    private static void measureReadBack(ShardLog log) {
        var readNanos = new Histogram(2);
        for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
            for (long index = log.getFirstIndex(groupId); index <= log.getLastIndex(groupId); index++) {
                while (!SKIPS_PREFETCH && log.prefetchEntry(groupId, index)) {
                    LockSupport.parkNanos(1_000_000);
                }
                long startNanos = System.nanoTime();
                log.readEntry(groupId, index);
                readNanos.recordValue(System.nanoTime() - startNanos);
            }
        }
        System.out.printf(
                "read-back entries=%d mean_us=%.1f p99_us=%.1f%n",
                readNanos.getTotalCount(), readNanos.getMean() / 1e3, readNanos.getValueAtPercentile(99) / 1e3);
    }

    private void measureCommits(ShardLog log, int entryCount) {
        var latencyNanos = new Histogram(2);
        long startCpuNanos = EngineBenchmark.getCpuNanos();
        for (int commitIndex = 0; commitIndex < COMMIT_COUNT; commitIndex++) {
            random.ints(entryCount, 0, GROUP_COUNT)
                    .forEach(groupId -> log.appendEntry(groupId, log.getLastIndex(groupId) + 1, 1, 0, payload));
            long startNanos = System.nanoTime();
            long batchNumber = log.submitBatch();
            while (log.pollDurableBatch() < batchNumber) {
                commitSignal.acquireUninterruptibly();
            }
            latencyNanos.recordValue(System.nanoTime() - startNanos);
            log.reclaimSpace((groupId, index) -> log.compactLog(groupId, index, 1));
        }
        System.out.printf(
                "entries=%d cpu_us=%.1f p50_ms=%.3f p99_ms=%.3f max_ms=%.1f%n",
                entryCount,
                (EngineBenchmark.getCpuNanos() - startCpuNanos) / 1e3 / COMMIT_COUNT,
                latencyNanos.getValueAtPercentile(50) / 1e6,
                latencyNanos.getValueAtPercentile(99) / 1e6,
                latencyNanos.getMaxValue() / 1e6);
    }
}

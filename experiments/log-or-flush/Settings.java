/** The system properties of one run, which models one of a node's two shards. */
final class Settings {
    /** {@code log} or {@code flush}. */
    static final String DESIGN = System.getProperty("design", "log");

    static final int KEY_COUNT = Integer.getInteger("keys", 8 << 20);
    static final int PARTITION_COUNT = 32;
    static final double ZIPF_EXPONENT = Double.parseDouble(System.getProperty("zipf", "0"));
    static final long SEED = Long.getLong("seed", System.nanoTime());

    /** The size of all segments, in percent of the live documents with their imports merged. */
    static final int SPACE_PERCENT = Integer.getInteger("spacePercent", 200);

    static final int SEGMENT_BYTES = Integer.getInteger("segmentMiB", 32) << 20;

    /** The writes between a put and its import: 100 ms of a shard at the customer's peak on 48 nodes. */
    static final int IMPORT_DELAY_WRITES = Integer.getInteger("importDelayWrites", 1875);

    /** The shard's writes per log commit: 1 ms at that rate. A commit is padded to {@link #COMMIT_UNIT_BYTES}. */
    static final int WRITES_PER_COMMIT = Integer.getInteger("writesPerCommit", 19);

    /** Half of a 4 KiB block, because two shards share each commit. */
    static final int COMMIT_UNIT_BYTES = Integer.getInteger("commitUnitBytes", 2048);

    /** The log design cleans no log segment that is younger than this many writes per 100 keys. */
    static final int RETAINED_PERCENT = Integer.getInteger("retainedPercent", 12);

    /** If positive, the log design rewrites each log segment, sorted, after this many writes per 100 keys. */
    static final int SORT_AGE_PERCENT = Integer.getInteger("sortAgePercent", 0);

    /** False for a log that is written with O_DIRECT, whose pages enter the cache only when they are read. */
    static final boolean CACHES_LOG_WRITES = Boolean.parseBoolean(System.getProperty("cachesLogWrites", "true"));

    /** The writes per key before the measurement, and during it. */
    static final int WARM_UP_ROUNDS = Integer.getInteger("warmUpRounds", 4),
            MEASURED_ROUNDS = Integer.getInteger("measuredRounds", 2);

    private Settings() {}
}

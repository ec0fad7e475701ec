package io.twinsite.server.node;

import io.twinsite.model.ClusterVersion;
import io.twinsite.partition.state.EntryRecordParser;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.Tuning;
import io.twinsite.server.migration.DirectoryMigration;
import io.twinsite.server.task.PeriodicTask;
import io.twinsite.shard.space.DiskMonitor;
import io.twinsite.shard.space.DiskReserve;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.ScrubProgress;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.disk.DataDirectory;
import io.twinsite.storage.disk.DiskClass;
import io.twinsite.storage.disk.DiskScheduler;
import io.twinsite.storage.disk.DiskWork;
import io.twinsite.storage.disk.FileVolume;
import io.twinsite.storage.logstructured.LogStructuredEngine;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.SegmentDirectory;
import io.twinsite.storage.segment.SharedLog;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.storage.wal.WalScrubber;
import io.twinsite.storage.wal.WalService;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's open data directory, write-ahead log and engine. Thread-safe. */
public final class NodeStorage {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);

    private static final long WAL_SCRUB_STEP_MILLIS = 250;

    private final NodeConfig config;
    private final DataDirectory directory;
    private final DiskMonitor diskMonitor;
    private final WalService wal;
    private final WalScrubber walScrubber;
    private final LogStructuredEngine engine;
    private final SalvageDirectory salvage;

    /** If the engine is corrupt, {@code documentFileNames} receives the log's files that hold only its documents. */
    private NodeStorage(DataDirectory directory, NodeConfig config, List<String> documentFileNames) {
        this.config = config;
        this.directory = directory;
        Tuning tuning = config.tuning();
        // The index could not refer to the rest of a larger file.
        int segmentBytes = (int) Math.min(tuning.walSegmentSize().bytes(), Location.MAX_SEGMENT_BYTES);
        diskMonitor = new DiskMonitor(
                FileVolume.openReserve(config.dataDirectory().resolve("reserve")),
                DiskReserve.forDisk(getTotalDiskBytes(), config.shardCount(), segmentBytes));
        int segmentCount = Math.toIntExact(tuning.walSize().bytes() / segmentBytes);
        wal = new WalService(
                directory.getWalDirectory(), new WalOptions(config.shardCount(), segmentBytes, segmentCount));
        try {
            engine = new LogStructuredEngine(
                    directory.getEngineDirectory(),
                    EngineOptions.createDefault(config.partitionCount(), config.shardCount())
                            .withCacheBytes(tuning.cacheSize().bytes()),
                    new SharedLog(
                            wal.getLog(), new SegmentDirectory(directory.getWalDirectory()), new EntryRecordParser()));
        } catch (CorruptionException e) {
            wal.getLog().getSharedFiles().listRetiredFiles().forEach(file -> documentFileNames.add(file.getName()));
            wal.close();
            throw e;
        }
        wal.setDiskScheduler(engine.getDiskScheduler());
        salvage = new SalvageDirectory(config.dataDirectory().resolve("salvage"));
        walScrubber = wal.getLog().createScrubber();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofVirtual().name("scrub-log").factory())
                .scheduleWithFixedDelay(
                        new PeriodicTask(this::scrubWal), 0, WAL_SCRUB_STEP_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Opens the node's data. An engine whose damage may cover every partition is set aside, and rebuilt by Raft. */
    public static NodeStorage open(NodeConfig config, Credentials credentials) {
        var directory = DataDirectory.open(
                config.dataDirectory(),
                new DataDirectory.Identity(config.clusterId(), config.name().toString(), config.partitionCount()));
        DirectoryMigration.migrateIfNeeded(directory, config, credentials);
        NodeConfig resolvedConfig = ShardCounts.resolveShardCount(config);
        var documentFileNames = new ArrayList<String>();
        try {
            return new NodeStorage(directory, resolvedConfig, documentFileNames);
        } catch (CorruptionException e) {
            LOG.error(
                    "the engine is corrupt and will be rebuilt from the log or the other replicas: cause={}, moved_to={}",
                    e.getMessage(),
                    directory.quarantineData(documentFileNames));
            return new NodeStorage(directory, resolvedConfig, new ArrayList<>());
        }
    }

    /** Returns the configuration with the shard count for which the storage was opened. */
    public NodeConfig getConfig() {
        return config;
    }

    public ClusterVersion getClusterVersion() {
        return directory.getClusterVersion();
    }

    public void activateClusterVersion(int version) {
        directory.activateClusterVersion(version);
    }

    public long getFreeDiskBytes() {
        return diskMonitor.getFreeBytes();
    }

    public DiskMonitor getDiskMonitor() {
        return diskMonitor;
    }

    public long getTotalDiskBytes() {
        return directory.getEngineDirectory().toFile().getTotalSpace();
    }

    public ScrubProgress getSegmentScrubProgress() {
        return engine.getScrubProgress();
    }

    public boolean hasQuarantinedData() {
        return directory.hasQuarantinedData();
    }

    public SalvageDirectory getSalvage() {
        return salvage;
    }

    public long getEngineBytes() {
        return engine.getDiskBytes();
    }

    public ScrubProgress getWalScrubProgress() {
        return walScrubber.getProgress();
    }

    public ScrubProgress getKeyValueScrubProgress() {
        return engine.getKeyValueScrubProgress();
    }

    public long getWalBytes() {
        return wal.getLog().getDiskBytes();
    }

    public WalService getWal() {
        return wal;
    }

    public StorageEngine getEngine() {
        return engine;
    }

    public DiskScheduler getDiskScheduler() {
        return engine.getDiskScheduler();
    }

    private void scrubWal() {
        long startNanos = System.nanoTime();
        long checkedBytes = walScrubber.getProgress().checkedBytes();
        walScrubber.verifyNextRange();
        getDiskScheduler()
                .finishStep(
                        DiskWork.of(DiskClass.SCRUB, 0),
                        startNanos,
                        walScrubber.getProgress().checkedBytes() - checkedBytes);
    }
}

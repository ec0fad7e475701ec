package io.twinsite.server;

import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.Tuning;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.disk.DataDirectory;
import io.twinsite.storage.logstructured.LogStructuredEngine;
import io.twinsite.storage.wal.WalOptions;
import io.twinsite.storage.wal.WalService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's open data directory, write-ahead log and engine. Thread-safe. */
public final class NodeStorage {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStorage.class);

    private final DataDirectory directory;
    private final WalService wal;
    private final StorageEngine engine;

    private NodeStorage(DataDirectory directory, NodeConfig config) {
        this.directory = directory;
        Tuning tuning = config.tuning();
        int segmentBytes = Math.toIntExact(tuning.walSegmentSize().bytes());
        int segmentCount = Math.toIntExact(tuning.walSize().bytes() / segmentBytes);
        wal = new WalService(
                directory.getWalDirectory(), new WalOptions(config.shardCount(), segmentBytes, segmentCount));
        try {
            engine = new LogStructuredEngine(
                    directory.getEngineDirectory(),
                    EngineOptions.createDefault(config.partitionCount(), config.shardCount())
                            .withCacheBytes(tuning.cacheSize().bytes()));
        } catch (CorruptionException e) {
            wal.close();
            throw e;
        }
    }

    /** Opens the node's data. Corrupt data is set aside, and the other replicas then rebuild this node. */
    static NodeStorage open(NodeConfig config) {
        var directory = DataDirectory.open(
                config.dataDirectory(),
                new DataDirectory.Identity(config.clusterId(), config.name().toString(), config.partitionCount()));
        try {
            new CorruptionMarker(directory).throwIfPresent();
            return new NodeStorage(directory, config);
        } catch (CorruptionException e) {
            LOG.error(
                    "the data is corrupt and will be rebuilt from the other replicas: cause={}, moved_to={}",
                    e.getMessage(),
                    directory.quarantineData());
            return new NodeStorage(directory, config);
        }
    }

    public long getFreeDiskBytes() {
        return directory.getUsableBytes();
    }

    public long getTotalDiskBytes() {
        return directory.getEngineDirectory().toFile().getTotalSpace();
    }

    public long getEngineBytes() {
        return engine.getDiskBytes();
    }

    public long getWalBytes() {
        return wal.getLog().getDiskBytes();
    }

    WalService getWal() {
        return wal;
    }

    StorageEngine getEngine() {
        return engine;
    }

    void recordCorruption(CorruptionException corruption) {
        new CorruptionMarker(directory).writeCause(corruption);
    }
}

package io.twinsite.server.membership;

import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.shard.routing.MapEpochs;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the cluster map's epochs across restarts, so that they rise even if the wall clock has gone back. */
final class MapEpochStore {
    private static final Logger LOG = LoggerFactory.getLogger(MapEpochStore.class);
    private static final String FILE_NAME = "map-epochs.json";

    private final LeaderDirectory directory;
    private final Path file;
    private MapEpochs storedEpochs = MapEpochs.FIRST;

    MapEpochStore(LeaderDirectory directory, Path dataDirectory) {
        this.directory = directory;
        file = dataDirectory.resolve(FILE_NAME);
        try {
            if (Files.exists(file)) {
                storedEpochs = ConfigFiles.read(file, MapEpochs.class);
                directory.restoreEpochs(storedEpochs);
            }
        } catch (ConfigException exception) {
            LOG.warn("the map epochs will be taken from the other nodes: {}", exception.getMessage());
        }
    }

    void storeChangedEpochs() {
        MapEpochs epochs = directory.getEpochs();
        if (!epochs.equals(storedEpochs)) {
            // A full disk is reported once per epoch, and the other nodes hold copies meanwhile.
            storedEpochs = epochs;
            ConfigFiles.write(file, epochs);
        }
    }
}

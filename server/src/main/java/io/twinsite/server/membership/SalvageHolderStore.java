package io.twinsite.server.membership;

import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.config.ConfigFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps, across restarts, which nodes of this site had pending salvage files when they last reported. Thread-safe. */
final class SalvageHolderStore {
    private static final Logger LOG = LoggerFactory.getLogger(SalvageHolderStore.class);
    private static final String FILE_NAME = "salvage-holders.json";

    record StoredHolders(List<Integer> nodes) {}

    private final Path file;
    private final Set<Integer> nodes = new ConcurrentSkipListSet<>();
    private List<Integer> storedNodes;

    SalvageHolderStore(Path dataDirectory) {
        file = dataDirectory.resolve(FILE_NAME);
        try {
            if (Files.exists(file)) {
                nodes.addAll(ConfigFiles.read(file, StoredHolders.class).nodes());
            }
        } catch (ConfigException exception) {
            LOG.warn("the salvage holders will be taken from the other nodes: {}", exception.getMessage());
        }
        storedNodes = listNodes();
    }

    /** Returns whether the state of {@code node} has changed. */
    boolean recordNode(int node, boolean hasPendingFiles) {
        return hasPendingFiles ? nodes.add(node) : nodes.remove(node);
    }

    List<Integer> listNodes() {
        return List.copyOf(nodes);
    }

    synchronized void storeChangedNodes() {
        List<Integer> currentNodes = listNodes();
        if (!currentNodes.equals(storedNodes)) {
            ConfigFiles.write(file, new StoredHolders(currentNodes));
            storedNodes = currentNodes;
        }
    }
}

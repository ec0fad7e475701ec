package io.twinsite.server.membership;

import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.server.node.SalvageDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps, across restarts, which nodes of this site have pending salvage, and the names of their files. Thread-safe. */
final class SalvageNodeStore {
    private static final Logger LOG = LoggerFactory.getLogger(SalvageNodeStore.class);
    private static final String FILE_NAME = "salvage-holders.json";

    /** Release 0.3.0 stored only {@code nodes}. */
    record StoredNodes(List<Integer> nodes, Map<Integer, List<String>> fileNames) {}

    private final Path file;
    private final NavigableMap<Integer, List<String>> fileNamesByNode = new ConcurrentSkipListMap<>();
    private Map<Integer, List<String>> storedFileNames;

    SalvageNodeStore(Path dataDirectory) {
        file = dataDirectory.resolve(FILE_NAME);
        try {
            if (Files.exists(file)) {
                var stored = ConfigFiles.read(file, StoredNodes.class, Map.of("file_names", Map.of()));
                for (int node : stored.nodes()) {
                    addFiles(node, stored.fileNames().getOrDefault(node, List.of(SalvageDirectory.UNNAMED_FILES)));
                }
            }
        } catch (ConfigException exception) {
            LOG.warn("the nodes with salvage files will be taken from the other nodes: {}", exception.getMessage());
        }
        storedFileNames = Map.copyOf(fileNamesByNode);
    }

    /** Lists {@code node}, even if {@code fileNames} is empty, and keeps the files that it had. */
    synchronized void addFiles(int node, Collection<String> fileNames) {
        fileNamesByNode.put(
                node,
                Stream.concat(listFiles(node).stream(), fileNames.stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    /**
     * Applies the answer of {@code node} to a query for {@code queriedFiles}. Files that it has announced since the query
     * stay listed. {@code staysListed} keeps the node listed even without a file.
     */
    synchronized void replaceFiles(
            int node, List<String> queriedFiles, List<String> pendingFiles, boolean staysListed) {
        List<String> fileNames = Stream.concat(
                        listFiles(node).stream().filter(name -> !queriedFiles.contains(name)), pendingFiles.stream())
                .distinct()
                .sorted()
                .toList();
        if (staysListed || !fileNames.isEmpty()) {
            fileNamesByNode.put(node, fileNames);
        } else {
            removeNode(node);
        }
    }

    synchronized void removeNode(int node) {
        fileNamesByNode.remove(node);
    }

    List<Integer> listNodes() {
        return List.copyOf(fileNamesByNode.keySet());
    }

    List<String> listFiles(int node) {
        return fileNamesByNode.getOrDefault(node, List.of());
    }

    /** Only one thread may call it. */
    void storeChangedNodes() {
        var currentFileNames = new TreeMap<>(fileNamesByNode);
        if (!currentFileNames.equals(storedFileNames)) {
            ConfigFiles.write(file, new StoredNodes(List.copyOf(currentFileNames.keySet()), currentFileNames));
            storedFileNames = currentFileNames;
        }
    }
}

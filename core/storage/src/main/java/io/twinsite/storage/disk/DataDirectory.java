package io.twinsite.storage.disk;

import io.twinsite.files.ChecksummedFiles;
import io.twinsite.files.Directories;
import io.twinsite.files.RedundantFile;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.MalformedDataException;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's data directory, locked against other processes and checked against the node's identity. */
public final class DataDirectory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final String FORMAT_VERSION_KEY = "format_version";
    private static final String CLUSTER_VERSION_KEY = "cluster_version";

    private static final String LOCK_FILE = "lock";
    private static final String IDENTITY_FILE = "identity.properties";
    private static final String CURRENT_DATA = "current";
    private static final String QUARANTINED_DATA = "quarantine";
    private static final String IDENTITY_REMEDY =
            "; if this is the node's own directory and the file is damaged, replace it with" + " another node's "
                    + IDENTITY_FILE + ", correct its node_name, and keep all other files";

    private final Path root;
    private final FileChannel lockChannel;
    private final Identity identity;
    private final ClusterVersion clusterVersion = new ClusterVersion();
    private int formatVersion = ClusterVersion.LATEST;

    /** The settings that must not change during the life of a data directory. */
    public record Identity(String clusterId, String nodeName, int partitionCount) {
        private Map<String, String> toProperties() {
            var properties = new LinkedHashMap<String, String>();
            properties.put("cluster_id", clusterId);
            properties.put("node_name", nodeName);
            properties.put("partition_count", Integer.toString(partitionCount));
            return properties;
        }
    }

    private DataDirectory(Path root, Identity identity) throws IOException {
        this.identity = identity;
        this.root = root;
        this.lockChannel =
                FileChannel.open(root.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /**
     * Opens {@code path}, and initializes it if it is absent or new.
     *
     * @throws StorageException if it is in use, has another format version, or belongs to another node or cluster
     */
    public static DataDirectory open(Path path, Identity identity) {
        Path root = path.toAbsolutePath();
        try {
            Directories.createDirectories(root);
            var directory = new DataDirectory(root, identity);
            try {
                directory.acquireLock();
                directory.verifyIdentity();
                directory.createDataDirectories();
                return directory;
            } catch (IOException | RuntimeException exception) {
                directory.close();
                throw exception;
            }
        } catch (IOException exception) {
            throw new StorageException("cannot open data directory: data_directory=" + root, exception);
        }
    }

    /** Returns the newest version of the formats that the directory's files may have. */
    public synchronized int getFormatVersion() {
        return formatVersion;
    }

    /** Makes earlier releases refuse the directory. Call it before any file gets a format that they cannot read. */
    public synchronized void raiseFormatVersion() {
        storeVersions(ClusterVersion.LATEST, clusterVersion.getActiveVersion());
    }

    public ClusterVersion getClusterVersion() {
        return clusterVersion;
    }

    /** Stores {@code version} and then activates it, so that it does not fall after a restart. */
    public synchronized void activateClusterVersion(int version) {
        if (!clusterVersion.isActive(version)) {
            storeVersions(formatVersion, ClusterVersion.requireSupported("cluster", version));
        }
    }

    public boolean hasQuarantinedData() {
        return Files.exists(root.resolve(QUARANTINED_DATA));
    }

    public Path getWalDirectory() {
        return root.resolve(CURRENT_DATA, "wal");
    }

    public Path getEngineDirectory() {
        return root.resolve(CURRENT_DATA, "engine");
    }

    /** Returns the free space of the directory's file system. */
    public long getUsableBytes() {
        return root.toFile().getUsableSpace();
    }

    /**
     * Atomically replaces the closed engine with an empty directory. Only the most recently
     * quarantined data is kept.
     *
     * @param walFileNames the files of the log's directory that belong to the engine, and follow it
     * @return the new location of the old data
     */
    public Path quarantineData(List<String> walFileNames) {
        Path quarantine = root.resolve(QUARANTINED_DATA);
        try {
            Directories.deleteRecursively(quarantine);
            Files.move(getEngineDirectory(), quarantine, StandardCopyOption.ATOMIC_MOVE);
            createDataDirectories();
            for (String name : walFileNames) {
                Files.move(getWalDirectory().resolve(name), quarantine.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            }
            return quarantine;
        } catch (IOException exception) {
            throw new StorageException("cannot quarantine data: data_directory=" + root, exception);
        }
    }

    @Override
    public void close() {
        try {
            lockChannel.close();
        } catch (IOException exception) {
            throw new StorageException("cannot unlock data directory: data_directory=" + root, exception);
        }
    }

    private void acquireLock() throws IOException {
        try {
            if (lockChannel.tryLock() == null) {
                throw new StorageException("data directory is in use by another process: data_directory=" + root);
            }
        } catch (OverlappingFileLockException exception) {
            throw new StorageException("data directory is in use by this process: data_directory=" + root, exception);
        }
    }

    private void verifyIdentity() throws IOException {
        Path identityFile = root.resolve(IDENTITY_FILE);
        var redundantFile = new RedundantFile(identityFile);
        if (redundantFile.restoreFromCopy()) {
            LOGGER.warn("restored the identity from its copy: file={}", identityFile);
        }
        if (!Files.exists(identityFile)) {
            if (Files.exists(root.resolve(CURRENT_DATA))) {
                throw new StorageException(
                        "data directory holds data but no identity: missing_file=" + identityFile + IDENTITY_REMEDY);
            }
            writeIdentity(formatVersion, clusterVersion.getActiveVersion());
        }
        var stored = new Properties();
        try (var reader = Files.newBufferedReader(identityFile)) {
            stored.load(reader);
        } catch (IOException | IllegalArgumentException exception) {
            throw new StorageException("cannot read the identity: file=" + identityFile + IDENTITY_REMEDY, exception);
        }
        formatVersion = parseVersion(stored, FORMAT_VERSION_KEY);
        if (formatVersion > ClusterVersion.OLDEST) {
            clusterVersion.activateVersion(parseVersion(stored, CLUSTER_VERSION_KEY));
        }
        identity.toProperties().forEach((name, expected) -> {
            if (!expected.equals(stored.getProperty(name))) {
                throw new StorageException(
                        "data directory has a different %s: data_directory=%s, stored=%s, expected=%s"
                                        .formatted(name, root, stored.getProperty(name), expected)
                                + getRemedyIfUnverified());
            }
        });
        redundantFile.renewCopy();
    }

    // An identity that equals its checksummed copy is not damaged.
    private String getRemedyIfUnverified() {
        Path copy = new RedundantFile(root.resolve(IDENTITY_FILE)).getCopy();
        return ChecksummedFiles.readText(copy).isPresent() ? "" : IDENTITY_REMEDY;
    }

    private int parseVersion(Properties stored, String key) {
        String text = stored.getProperty(key);
        try {
            return ClusterVersion.requireSupported("data directory", Integer.parseInt(text));
        } catch (NumberFormatException | MalformedDataException exception) {
            throw new StorageException(
                    "data directory has an unknown %s: data_directory=%s, stored=%s, latest_supported=%d"
                                    .formatted(key, root, text, ClusterVersion.LATEST)
                            + getRemedyIfUnverified(),
                    exception);
        }
    }

    private void storeVersions(int newFormatVersion, int newClusterVersion) {
        try {
            writeIdentity(newFormatVersion, newClusterVersion);
        } catch (IOException exception) {
            throw new StorageException(
                    "cannot store format_version=%d, cluster_version=%d: data_directory=%s"
                            .formatted(newFormatVersion, newClusterVersion, root),
                    exception);
        }
        formatVersion = newFormatVersion;
        clusterVersion.activateVersion(newClusterVersion);
    }

    private void writeIdentity(int newFormatVersion, int newClusterVersion) throws IOException {
        var properties = new Properties();
        properties.putAll(identity.toProperties());
        properties.setProperty(FORMAT_VERSION_KEY, Integer.toString(newFormatVersion));
        properties.setProperty(CLUSTER_VERSION_KEY, Integer.toString(newClusterVersion));
        var text = new StringWriter();
        properties.store(text, "Twinsite data directory");
        new RedundantFile(root.resolve(IDENTITY_FILE)).writeText(text.toString());
    }

    private void createDataDirectories() throws IOException {
        Directories.createDirectories(getWalDirectory());
        Directories.createDirectories(getEngineDirectory());
        for (String name : List.of(CURRENT_DATA, QUARANTINED_DATA)) {
            if (Files.exists(root.resolve(name))) {
                Files.setPosixFilePermissions(root.resolve(name), PosixFilePermissions.fromString("rwx------"));
            }
        }
    }
}

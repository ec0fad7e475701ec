package io.twinsite.server.migration;

import io.twinsite.files.RedundantFile;
import io.twinsite.model.ClusterVersion;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.server.peer.PeerIdentity;
import io.twinsite.server.peer.ReleaseProbe;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a data directory past the point from which no earlier release can open it. */
public final class DirectoryMigration {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryMigration.class);

    private DirectoryMigration() {}

    /** Throws, and changes nothing, while another node of the site runs an earlier release. */
    public static void migrateIfNeeded(DataDirectory directory, NodeConfig config, Credentials credentials) {
        int storedVersion = directory.getFormatVersion();
        if (storedVersion == ClusterVersion.LATEST) {
            return;
        }
        requireStoppedSite(config, PeerIdentity.fromConfig(config, credentials, directory.getClusterVersion()));
        if (storedVersion == 1) {
            deleteMemberListCopy(config.dataDirectory());
        }
        directory.raiseFormatVersion();
        LOG.info("raised the data directory's format_version: from={}, to={}", storedVersion, ClusterVersion.LATEST);
    }

    private static void requireStoppedSite(NodeConfig config, PeerIdentity identity) {
        List<NodeName> oldNodes = ReleaseProbe.findNodesOfEarlierRelease(
                config.members().stream()
                        .filter(member ->
                                member.name().site().equals(config.name().site()))
                        .filter(member -> !member.name().equals(config.name()))
                        .toList(),
                identity);
        if (!oldNodes.isEmpty()) {
            throw new StorageException(
                    ("an upgrade needs all nodes of the site stopped, but these run an earlier release: nodes=%s."
                                    + " The data directory is unchanged; see docs/upgrade.md")
                            .formatted(oldNodes));
        }
    }

    /** After a rollback, releases 0.1.0 and 0.1.1 changed the member list and left its copy, which would now replace it. */
    private static void deleteMemberListCopy(Path dataDirectory) {
        Path copy = new RedundantFile(dataDirectory.resolve("members.json")).getCopy();
        try {
            Files.deleteIfExists(copy);
        } catch (IOException exception) {
            throw new StorageException("cannot delete the member list's copy: file=" + copy, exception);
        }
    }
}

package io.twinsite.server.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.files.RedundantFile;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Tuning;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.storage.disk.DataDirectory;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryMigrationTest {
    private static final DataDirectory.Identity IDENTITY = new DataDirectory.Identity("test", "east-1", 1);

    @TempDir
    Path root;

    @Test
    void leavesDirectoryUnchangedWhileSiteRunsEarlierRelease() throws IOException {
        Path identityFile = storeIdentity(3);
        String expectedIdentity = Files.readString(identityFile);

        try (var peer = startPeer(3)) {
            assertThatThrownBy(() -> migrateDirectory(createMember("east-2", peer.getLocalPort())))
                    .hasMessageContainingAll("all nodes of the site stopped", "east-2");
        }

        assertThat(identityFile).hasContent(expectedIdentity);
    }

    @ParameterizedTest
    @CsvSource({"east-2, 4", "west-1, 3"})
    void raisesOnlyFormatVersionBesideCompatiblePeer(String peerName, int peerVersion) throws IOException {
        var _ = storeIdentity(2);

        try (var peer = startPeer(peerVersion)) {
            migrateDirectory(createMember(peerName, peer.getLocalPort()));
        }

        try (var directory = DataDirectory.open(root, IDENTITY)) {
            assertThat(directory.getFormatVersion()).isEqualTo(ClusterVersion.LATEST);
            assertThat(directory.getClusterVersion().getActiveVersion()).isEqualTo(ClusterVersion.OLDEST);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, changed", "2, copied"})
    void keepsMemberListThatRelease01ChangedAfterRollback(int formatVersion, String expectedText) throws IOException {
        var _ = storeIdentity(formatVersion);
        var memberList = new RedundantFile(root.resolve("members.json"));
        memberList.writeText("copied");
        Files.writeString(memberList.file(), "changed");

        migrateDirectory(createMember("west-1", 6));

        var _ = memberList.restoreFromCopy();
        assertThat(memberList.file()).hasContent(expectedText);
    }

    private Path storeIdentity(int formatVersion) throws IOException {
        return Files.writeString(
                root.resolve("identity.properties"),
                "cluster_id=test\nnode_name=east-1\npartition_count=1\nformat_version=" + formatVersion);
    }

    private void migrateDirectory(Member peer) {
        Member self = createMember("east-1", 3);
        var config = new NodeConfig(
                self.name(),
                "test",
                /* bucket= */ null,
                root,
                self.host(),
                1,
                1,
                null,
                null,
                List.of(self, peer),
                root,
                null,
                false,
                Tuning.DEFAULTS);
        try (var directory = DataDirectory.open(root, IDENTITY)) {
            DirectoryMigration.migrateIfNeeded(directory, config, Credentials.generate());
        }
    }

    private static Member createMember(String name, int port) {
        return new Member(NodeName.parse(name), Address.LOOPBACK_HOST, port - 2, port - 1, port, "rack-1", null, true);
    }

    /** Answers one connection with a greeting that names {@code supportedVersion}. */
    private static ServerSocket startPeer(int supportedVersion) throws IOException {
        var greeting = new ByteWriter();
        new NodeId(Site.EAST, 2).writeTo(greeting);
        greeting.writeString("settings");
        greeting.writeBytes(new byte[16]);
        greeting.writeByte(supportedVersion);
        var listener = new ServerSocket(0, 1, InetAddress.ofLiteral(Address.LOOPBACK_HOST));
        Callable<byte[]> exchange = () -> {
            try (Socket socket = listener.accept();
                    var output = new DataOutputStream(socket.getOutputStream())) {
                output.writeInt(greeting.getSize());
                output.writeByte(0);
                output.write(greeting.toByteArray());
                return socket.getInputStream().readAllBytes();
            }
        };
        Thread.startVirtualThread(new FutureTask<>(exchange));
        return listener;
    }
}

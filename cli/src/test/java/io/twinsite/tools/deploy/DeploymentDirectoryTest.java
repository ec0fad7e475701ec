package io.twinsite.tools.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ReplicaLayout;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentDirectoryTest {
    private static final Inventory EXAMPLE = Inventory.read(Path.of("../deploy/inventory.json"));
    private static final NodeName FIRST_NODE = NodeName.parse("east-1");
    private static final Inventory.Node NEW_NODE = new Inventory.Node(
            NodeName.parse("east-4"), "east-4.example", null, null, null, null, null, null, null, null);

    private final List<Inventory.Node> nodes = new ArrayList<>(EXAMPLE.nodes());
    private DeploymentDirectory directory;

    @BeforeEach
    void generateExample(@TempDir Path root) {
        directory = new DeploymentDirectory(root);
        directory.generateFiles(EXAMPLE, false);
    }

    @Test
    void writesRelocatableNodeDirectoryWithTlsAndWithoutFaults(@TempDir Path host) throws IOException {
        Path moved = Files.move(directory.getNodeDirectory(FIRST_NODE), host.resolve("etc"));

        var config = NodeConfig.read(moved.resolve("node.json"));

        assertThat(config.faultInjection()).isFalse();
        assertThat(List.of(
                        config.credentialsFile(),
                        config.tls().caFile(),
                        config.tls().keyFile()))
                .allSatisfy(file -> assertThat(file).hasParent(moved).exists());
        assertThat(moved.resolve("ca-key.pem")).doesNotExist();
        assertThat(ClusterFile.read(directory.getClusterFile()).getSite("west").formatUnlabeledConnectionString())
                .matches("couchbases://[^=,]+,[^=,]+,[^=,]+");
        assertThat(ClusterFile.read(directory.getClusterFile()).getSite("west").connectionString())
                .startsWith("couchbases://");
    }

    @Test
    void keepsIdentityAndSecretsWhenNodeIsAdded() throws IOException {
        var original = NodeConfig.read(directory.getNodeConfigFile(FIRST_NODE));
        var credentials = Credentials.read(original.credentialsFile());
        String authority = Files.readString(original.tls().caFile());
        nodes.add(NEW_NODE);

        regenerateFiles(EXAMPLE.partitionCount());

        var added = NodeConfig.read(directory.getNodeConfigFile(NEW_NODE.name()));
        assertThat(added.clusterId()).isEqualTo(original.clusterId());
        assertThat(added.getSelf().initial()).isFalse();
        assertThat(Credentials.read(added.credentialsFile())).isEqualTo(credentials);
        assertThat(added.tls().caFile()).hasContent(authority);
    }

    @Test
    void refusesChangedPartitionCount() {
        assertThatThrownBy(() -> regenerateFiles(64)).hasMessageContaining("requested=64, existing=1024");
    }

    @Test
    void refusesInventoryWithoutInitialNode() {
        nodes.set(0, NEW_NODE);

        assertThatThrownBy(() -> regenerateFiles(EXAMPLE.partitionCount())).hasMessageContaining("name=east-1");
    }

    @Test
    void refusesSiteWithTwoRacks() {
        nodes.removeLast();

        assertThatThrownBy(() -> regenerateFiles(EXAMPLE.partitionCount())).hasMessageContaining("3 racks: site=west");
    }

    @Test
    void keepsInitialLayoutWhenInventoryChangesLayout() {
        directory.generateFiles(
                new Inventory(null, 1024, 2, ReplicaLayout.DISJOINT, "data", null, Tuning.DEFAULTS, nodes), false);

        var config = NodeConfig.read(directory.getNodeConfigFile(FIRST_NODE));

        assertThat(config.getInitialReplicaLayout()).isEqualTo(ReplicaLayout.OVERLAPPING);
        assertThat(config.getReplicaLayout()).isEqualTo(ReplicaLayout.DISJOINT);
    }

    @Test
    void writesNoNewKeyForClusterOfEarlierRelease() throws IOException {
        Path identityFile = directory.root().resolve("identity.json");
        Files.writeString(
                identityFile,
                Files.readString(identityFile).replace("\"initial_replica_layout\": \"overlapping\",", ""));

        directory.generateFiles(EXAMPLE, false);

        Path configFile = directory.getNodeConfigFile(FIRST_NODE);
        assertThat(configFile).content().doesNotContain("replica_layout", "shard_count");
        assertThat(NodeConfig.read(configFile).getReplicaLayout()).isEqualTo(ReplicaLayout.DISJOINT);
    }

    private void regenerateFiles(int partitionCount) {
        directory.generateFiles(
                new Inventory(null, partitionCount, 2, null, "data", null, Tuning.DEFAULTS, nodes), false);
    }
}

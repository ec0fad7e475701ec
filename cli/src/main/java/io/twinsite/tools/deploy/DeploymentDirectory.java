package io.twinsite.tools.deploy;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.ClusterFile.NodeEntry;
import io.twinsite.protocol.config.ClusterFile.SiteEntry;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.config.TlsFiles;
import io.twinsite.protocol.tls.CertificateAuthority;
import io.twinsite.protocol.tls.PemIdentity;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/**
 * A cluster's generated files: its identity and secrets at the top, and one self-contained subdirectory per node.
 *
 * <p>Generating the files again keeps the identity, the credentials and the certificate authority.
 */
public record DeploymentDirectory(Path root) {
    private static final Path IDENTITY_FILE = Path.of("identity.json");
    private static final Path CREDENTIALS_FILE = Path.of("credentials.json");
    private static final Path CA_FILE = Path.of("ca.pem");
    private static final Path CA_KEY_FILE = Path.of("ca-key.pem");
    private static final TlsFiles NODE_TLS_FILES = new TlsFiles(CA_FILE, Path.of("node.pem"), Path.of("node-key.pem"));

    public Path getClusterFile() {
        return root.resolve(ClusterFile.FILE_NAME);
    }

    public Path getCredentialsFile() {
        return root.resolve(CREDENTIALS_FILE);
    }

    public Path getNodeDirectory(NodeName name) {
        return root.resolve(name.toString());
    }

    public Path getNodeConfigFile(NodeName name) {
        return getNodeDirectory(name).resolve("node.json");
    }

    /** Writes every file; an invalid inventory is refused before the first write. */
    public void generateFiles(Inventory inventory, boolean faultInjection) {
        ClusterIdentity identity = loadIdentity(inventory);
        identity.validateInventory(inventory);
        List<NodeConfig> configs = createNodeConfigs(inventory, identity, faultInjection);
        Credentials credentials =
                Files.exists(getCredentialsFile()) ? Credentials.read(getCredentialsFile()) : Credentials.generate();
        ClusterFile clusterFile = createClusterFile(configs, credentials, inventory.usesTls());

        ConfigFiles.write(root.resolve(IDENTITY_FILE), identity);
        ConfigFiles.write(getCredentialsFile(), credentials);
        for (NodeConfig config : configs) {
            ConfigFiles.write(getNodeConfigFile(config.name()), config);
            ConfigFiles.write(getNodeDirectory(config.name()).resolve(CREDENTIALS_FILE), credentials);
        }
        if (inventory.usesTls()) {
            issueCertificates(configs.getFirst().members());
        }
        ConfigFiles.write(getClusterFile(), clusterFile);
    }

    /** Changes a password in every credentials file and in the cluster file. */
    public void changePassword(String username, String password) {
        Credentials credentials = Credentials.read(getCredentialsFile()).withPassword(username, password);
        var admin = credentials.getUser(Role.ADMIN);
        var cluster = ClusterFile.read(getClusterFile());
        ConfigFiles.write(getCredentialsFile(), credentials);
        for (NodeEntry node : cluster.getNodes()) {
            ConfigFiles.write(getNodeDirectory(node.name()).resolve(CREDENTIALS_FILE), credentials);
        }
        // Reading made the authority's path absolute, and the file must stay relocatable.
        Path caFile = cluster.caFile() == null ? null : CA_FILE;
        ConfigFiles.write(
                getClusterFile(),
                new ClusterFile(admin.username(), admin.password(), cluster.bucket(), caFile, cluster.sites()));
    }

    /** Throws if an existing cluster lacks a secret. Running nodes would refuse each one that restarts with a new secret. */
    public void requireAllSecrets() {
        requireCompanionFile(IDENTITY_FILE, CREDENTIALS_FILE);
        requireCompanionFile(CA_KEY_FILE, CA_FILE);
        requireCompanionFile(CA_FILE, CA_KEY_FILE);
    }

    private void requireCompanionFile(Path file, Path companion) {
        if (Files.exists(root.resolve(file)) && !Files.exists(root.resolve(companion))) {
            throw new ToolException("a file that belongs with %s is missing; restore it: file=%s"
                    .formatted(file, root.resolve(companion)));
        }
    }

    private ClusterIdentity loadIdentity(Inventory inventory) {
        if (Files.exists(root.resolve(IDENTITY_FILE))) {
            return ConfigFiles.read(root.resolve(IDENTITY_FILE), ClusterIdentity.class);
        }
        for (Path file : List.of(getClusterFile(), root.resolve(CA_FILE))) {
            if (Files.exists(file)) {
                throw new ToolException("refusing to overwrite a file of another cluster: file=" + file);
            }
        }
        return ClusterIdentity.generate(inventory);
    }

    private static List<NodeConfig> createNodeConfigs(
            Inventory inventory, ClusterIdentity identity, boolean faultInjection) {
        List<Member> members = inventory.nodes().stream()
                .map(node -> node.toMember(identity.isInitial(node)))
                .sorted(Comparator.comparing((Member member) -> member.name().site())
                        .thenComparing(member -> member.name().number()))
                .toList();
        return inventory.nodes().stream()
                .map(node -> new NodeConfig(
                        node.name(),
                        identity.clusterId(),
                        inventory.bucket(),
                        inventory.getDataDirectory(node),
                        node.getListenHost(),
                        inventory.partitionCount(),
                        inventory.getShardCount(node),
                        identity.initialReplicaLayout(),
                        inventory.replicaLayout(),
                        members,
                        CREDENTIALS_FILE,
                        inventory.usesTls() ? NODE_TLS_FILES : null,
                        faultInjection,
                        inventory.tuning()))
                .toList();
    }

    private ClusterFile createClusterFile(List<NodeConfig> configs, Credentials credentials, boolean usesTls) {
        List<SiteEntry> sites = Sites.NAMES.stream()
                .map(site -> createSiteEntry(site, configs, usesTls))
                .toList();
        var admin = credentials.getUser(Role.ADMIN);
        return new ClusterFile(
                admin.username(), admin.password(), configs.getFirst().getBucket(), usesTls ? CA_FILE : null, sites);
    }

    private SiteEntry createSiteEntry(String site, List<NodeConfig> configs, boolean usesTls) {
        List<NodeEntry> nodes = configs.stream()
                .filter(config -> config.name().site().equals(site))
                .map(config -> NodeEntry.of(
                        config.getSelf(),
                        usesTls,
                        getNodeDirectory(config.name()).resolve(config.dataDirectory())))
                .toList();
        return SiteEntry.of(site, nodes);
    }

    private void issueCertificates(List<Member> members) {
        try {
            PemIdentity authority = loadAuthority();
            for (Member member : members) {
                List<String> hosts =
                        List.of(member.host(), member.getCrossSiteAddress().host());
                PemIdentity identity = CertificateAuthority.issueCertificate(
                        authority, member.name().toString(), hosts);
                Path directory = getNodeDirectory(member.name());
                ConfigFiles.writeText(directory.resolve(CA_FILE), authority.certificatePem());
                ConfigFiles.writeText(directory.resolve(NODE_TLS_FILES.certificateFile()), identity.certificatePem());
                ConfigFiles.writeText(directory.resolve(NODE_TLS_FILES.keyFile()), identity.privateKeyPem());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private PemIdentity loadAuthority() throws IOException {
        if (!Files.exists(root.resolve(CA_FILE))) {
            PemIdentity authority = CertificateAuthority.createAuthority("Twinsite cluster CA");
            ConfigFiles.writeText(root.resolve(CA_KEY_FILE), authority.privateKeyPem());
            ConfigFiles.writeText(root.resolve(CA_FILE), authority.certificatePem());
        }
        return new PemIdentity(Files.readString(root.resolve(CA_FILE)), Files.readString(root.resolve(CA_KEY_FILE)));
    }
}

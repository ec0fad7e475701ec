package io.twinsite.tools.local;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClockOffset;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.deploy.DeploymentDirectory;
import io.twinsite.tools.deploy.Inventory;
import io.twinsite.tools.link.LinkConditions;
import io.twinsite.tools.link.LinkConfig;
import io.twinsite.tools.link.LinkControl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The node and link emulator processes of one cluster directory. */
public final class LocalCluster {
    public static final Duration DEFAULT_START_TIMEOUT = Duration.ofMinutes(3);

    private static final String SETTINGS_FILE = "local.json";
    private static final String LINK_CONFIG_FILE = "link.json";
    private static final String DATA_DIRECTORY = "data";

    /** Marks the directory of a node that was removed, or that only the other site has added. */
    private static final String DISABLED_MARKER = "disabled";

    private final DeploymentDirectory directory;
    private final LocalSettings settings;
    private final LocalTopology topology;

    private LocalCluster(Path root, LocalSettings settings) {
        try {
            this.directory =
                    new DeploymentDirectory(root.toFile().getCanonicalFile().toPath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        this.settings = settings;
        this.topology = new LocalTopology(settings.basePort(), settings.nodesPerSite());
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(SETTINGS_FILE));
    }

    public static LocalCluster open(Path directory) {
        if (!exists(directory)) {
            throw new ToolException("no cluster was started by `twinsite up` here: directory=" + directory);
        }
        return new LocalCluster(directory, ConfigFiles.read(directory.resolve(SETTINGS_FILE), LocalSettings.class));
    }

    /**
     * Writes the files of a new cluster, or applies {@code options} to an existing one. Running processes keep their
     * configuration until they restart.
     */
    public static LocalCluster configure(Path directory, LocalClusterOptions options) {
        LocalSettings stored = exists(directory) ? open(directory).settings : LocalSettings.DEFAULTS;
        LocalSettings settings = options.overrideSettings(stored);
        if (settings.nodesPerSite() < stored.nodesPerSite()) {
            throw new ToolException("--nodes-per-site of an existing cluster cannot decrease: requested=%d, existing=%d"
                    .formatted(settings.nodesPerSite(), stored.nodesPerSite()));
        }
        var cluster = new LocalCluster(directory, settings);
        cluster.writeFiles();
        return cluster;
    }

    public Path getDirectory() {
        return directory.root();
    }

    public LocalSettings getSettings() {
        return settings;
    }

    public NodeSizing getSizing() {
        return NodeSizing.computeForThisMachine(settings);
    }

    public ClusterFile getClusterFile() {
        return ClusterFile.read(directory.getClusterFile());
    }

    public Credentials getCredentials() {
        return Credentials.read(directory.getCredentialsFile());
    }

    public List<NodeName> getNodeNames() {
        return topology.listNodeNames().stream().filter(this::isEnabled).toList();
    }

    public Path getNodeConfigFile(NodeName name) {
        return directory.getNodeConfigFile(name);
    }

    public Path getDataDirectory(NodeName name) {
        return directory.getNodeDirectory(name).resolve(DATA_DIRECTORY);
    }

    /** Returns the handle that stops, kills, pauses and resumes a node. */
    public ManagedProcess getNodeProcess(NodeName name) {
        if (name.number() > settings.nodesPerSite()) {
            throw new ToolException(
                    "cluster has no such node: name=%s, nodes_per_site=%d".formatted(name, settings.nodesPerSite()));
        }
        return new ManagedProcess(getDirectory(), name.toString());
    }

    public ManagedProcess getLinkProcess() {
        return new ManagedProcess(getDirectory(), "link");
    }

    public List<ManagedProcess> getProcesses() {
        return Stream.concat(getNodeNames().stream().map(this::getNodeProcess), Stream.of(getLinkProcess()))
                .toList();
    }

    public List<String> listRunningProcessNames() {
        return ManagedProcess.listRunningNames(getProcesses());
    }

    public String readLogTails() {
        return getProcesses().stream()
                .map(process -> "--- log of %s ---\n%s\n".formatted(process.getName(), process.readLogTail()))
                .collect(Collectors.joining());
    }

    public LinkControl getLink() {
        return new LinkControl(topology.getControlAddress(), getCredentials().getUser(Role.ADMIN));
    }

    public void requireStopped() {
        List<String> runningNames = listRunningProcessNames();
        if (!runningNames.isEmpty()) {
            throw new ToolException(
                    "directory is in use by a running cluster: directory=%s, processes=%s; stop it with `twinsite down`"
                            .formatted(getDirectory(), runningNames));
        }
    }

    /** Starts every process and returns when all partitions serve at both sites. A failure leaves none running. */
    public void start(Duration timeout) {
        requireStopped();
        PortRange.requireFree(topology.listAllAddresses());
        try {
            launchLink();
            getNodeNames().forEach(this::launchNode);
            var monitor = new StartupMonitor(getProcesses(), timeout);
            monitor.waitForLink(getLink());
            monitor.waitForPartitions(getClusterFile());
        } catch (RuntimeException e) {
            kill();
            throw e;
        }
    }

    /** Starts the nodes concurrently and returns when they answer requests; their replicas may still be catching up. */
    public void startNodes(List<NodeName> names) {
        names.forEach(this::launchNode);
        var monitor =
                new StartupMonitor(names.stream().map(this::getNodeProcess).toList(), DEFAULT_START_TIMEOUT);
        names.forEach(name -> monitor.waitForEndpoint(getClusterFile(), name, ApiPaths.HEALTH));
    }

    /** Starts a node of a running cluster unless it runs, and creates its files and its route on the link if it is new. */
    public void enableNode(NodeName name) {
        var grown = new LocalCluster(
                getDirectory(), settings.withNodesPerSite(Math.max(name.number(), settings.nodesPerSite())));
        grown.getNodeNames().stream()
                .filter(other -> other.number() > settings.nodesPerSite())
                .forEach(other -> ConfigFiles.writeText(getDisabledMarker(other), ""));
        try {
            Files.deleteIfExists(getDisabledMarker(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        grown.writeFiles();
        if (name.number() > settings.nodesPerSite()) {
            LinkConditions conditions = getLink().getConditions();
            getLinkProcess().stop();
            grown.startLink();
            getLink().setConditions(conditions);
        }
        if (!grown.getNodeProcess(name).isRunning()) {
            grown.startNodes(List.of(name));
        }
    }

    /** Stops a removed node, and excludes it from later starts. */
    public void disableNode(NodeName name) {
        ConfigFiles.writeText(getDisabledMarker(name), "");
        removeDisabledClientAddresses();
        getNodeProcess(name).stop();
    }

    /** Starts the link emulator with its configured conditions. */
    public void startLink() {
        launchLink();
        new StartupMonitor(List.of(getLinkProcess()), DEFAULT_START_TIMEOUT).waitForLink(getLink());
    }

    /** Stops every process gracefully and keeps the data. */
    public void stop() {
        ManagedProcess.stopAll(getProcesses());
    }

    public void kill() {
        ManagedProcess.killAll(getProcesses());
    }

    /** Sets the offset of a node's wall clock until the node restarts. */
    public void setClockOffset(NodeName name, Duration offset) {
        try (var client = ApiClient.forNode(getClusterFile(), name)) {
            client.fetchBytes(ApiRequest.put(ApiPaths.CLOCK_FAULT).setJsonBody(new ClockOffset(offset.toMillis())));
        }
    }

    private void writeFiles() {
        NodeSizing sizing = getSizing();
        List<Inventory.Node> nodes = topology.listNodeNames().stream()
                .map(topology::createInventoryNode)
                .toList();
        directory.generateFiles(
                new Inventory(
                        settings.bucket(),
                        settings.partitions(),
                        sizing.shardCount(),
                        /* replicaLayout= */ null,
                        DATA_DIRECTORY,
                        settings.tls(),
                        sizing.tuning(),
                        nodes),
                /* faultInjection= */ true);
        ConfigFiles.write(
                getDirectory().resolve(LINK_CONFIG_FILE),
                new LinkConfig(
                        topology.getControlAddress(),
                        directory.getCredentialsFile(),
                        settings.link(),
                        topology.listRoutes()));
        ConfigFiles.write(getDirectory().resolve(SETTINGS_FILE), settings);
        removeDisabledClientAddresses();
    }

    private void removeDisabledClientAddresses() {
        if (getNodeNames().size() < settings.getNodeCount()) {
            ConfigFiles.write(directory.getClusterFile(), getClusterFile().retainNodes(this::isEnabled));
        }
    }

    private boolean isEnabled(NodeName name) {
        return Files.notExists(getDisabledMarker(name));
    }

    private Path getDisabledMarker(NodeName name) {
        return directory.getNodeDirectory(name).resolve(DISABLED_MARKER);
    }

    private void launchLink() {
        PortRange.requireFree(topology.listLinkAddresses());
        getLinkProcess()
                .start(JavaCommands.createLinkCommand(getDirectory().resolve(LINK_CONFIG_FILE), settings.linkCpus()));
    }

    private void launchNode(NodeName name) {
        ManagedProcess process = getNodeProcess(name);
        if (!isEnabled(name)) {
            throw new ToolException("%1$s is not a member; run `twinsite cluster add-node %1$s`".formatted(name));
        }
        if (process.isRunning()) {
            throw new ToolException("%s is already running: pid=%d".formatted(name, process.getPid()));
        }
        PortRange.requireFree(topology.listNodeAddresses(name));
        CpuList allCpus = settings.nodeCpus();
        CpuList cpus =
                allCpus == null ? null : allCpus.selectShare(getNodeNames().indexOf(name), settings.getNodeCount());
        process.start(JavaCommands.createNodeCommand(
                getNodeConfigFile(name), getSizing().heap(), settings.jvmOptions(), cpus));
    }
}

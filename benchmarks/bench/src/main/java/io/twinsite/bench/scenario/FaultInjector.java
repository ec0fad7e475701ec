package io.twinsite.bench.scenario;

import io.twinsite.bench.ClusterObserver;
import io.twinsite.files.Directories;
import io.twinsite.model.Site;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Tuning;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.NodeFaults;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.link.LinkConditions;
import io.twinsite.tools.link.LinkControl;
import io.twinsite.tools.local.LocalCluster;
import io.twinsite.tools.local.ManagedProcess;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Injects faults into a local cluster and narrates them. Closing it undoes those that are still in effect. */
final class FaultInjector implements AutoCloseable {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);

    private final Supplier<LocalCluster> clusterSupplier;
    private final ClusterFile clusterFile;
    private final ClusterObserver observer;
    private final Set<NodeName> killedNodes = new HashSet<>();
    private final Set<NodeName> nodesWithClockOffset = new HashSet<>();
    private final List<Runnable> undoActions = new ArrayList<>();
    private @Nullable LinkConditions originalLink;

    FaultInjector(Supplier<LocalCluster> clusterSupplier, ClusterFile clusterFile, ClusterObserver observer) {
        this.clusterFile = clusterFile;
        this.clusterSupplier = clusterSupplier;
        this.observer = observer;
    }

    Tuning getTuning() {
        return clusterSupplier.get().getSizing().tuning();
    }

    List<NodeName> listNodes(Site site) {
        return clusterSupplier.get().getNodeNames().stream()
                .filter(name -> name.site().equals(site.getName()))
                .toList();
    }

    void killNode(NodeName name) {
        Terminal.printDiagnostic("Killing " + name + ".");
        clusterSupplier.get().getNodeProcess(name).kill();
        killedNodes.add(name);
    }

    void destroyDisk(NodeName name) {
        killNode(name);
        Terminal.printDiagnostic("Deleting the data of " + name + ".");
        Directories.deleteRecursively(clusterSupplier.get().getDataDirectory(name));
    }

    /** Kills the node, and copies its data directory. */
    void saveDisk(NodeName name) {
        killNode(name);
        deleteSavedDisk(name);
        copyDirectory(clusterSupplier.get().getDataDirectory(name), getSavedDirectory(name));
    }

    void restoreSavedDisk(NodeName name) {
        destroyDisk(name);
        Terminal.printDiagnostic("Restoring the old data of " + name + ".");
        copyDirectory(getSavedDirectory(name), clusterSupplier.get().getDataDirectory(name));
    }

    void deleteSavedDisk(NodeName name) {
        Directories.deleteRecursively(getSavedDirectory(name));
    }

    private Path getSavedDirectory(NodeName name) {
        return clusterSupplier.get().getDataDirectory(name).resolveSibling("saved-data");
    }

    private static void copyDirectory(Path source, Path target) {
        try (var paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void pauseNode(NodeName name) {
        Terminal.printDiagnostic("Pausing " + name + ".");
        ManagedProcess process = clusterSupplier.get().getNodeProcess(name);
        process.pause();
        undoActions.add(process::resume);
    }

    void pauseNodeIntermittently(NodeName name) {
        Terminal.printDiagnostic("Pausing " + name + " intermittently.");
        undoActions.add(IntermittentPause.startPausing(clusterSupplier.get().getNodeProcess(name)));
    }

    void stealCpuTime(NodeName name) {
        Terminal.printDiagnostic("Taking 60% of the CPU time of " + name + ".");
        undoActions.add(CpuSteal.startStealing(clusterSupplier.get().getNodeProcess(name)));
    }

    void setNodeFaults(NodeName name, NodeFaults faults) {
        sendNodeFaults(name, faults);
        undoActions.add(() -> sendNodeFaults(name, NodeFaults.NONE));
    }

    void cutFromOtherSite(NodeName name) {
        List<String> remoteNodes = clusterFile.getNodes().stream()
                .map(node -> node.name())
                .filter(node -> !node.site().equals(name.site()))
                .map(NodeName::toString)
                .toList();
        setNodeFaults(name, new NodeFaults(0, 0, remoteNodes, false));
    }

    private void sendNodeFaults(NodeName name, NodeFaults faults) {
        Terminal.printDiagnostic("Setting the faults of %s to %s.".formatted(name, faults));
        try (var client = ApiClient.forNode(clusterFile, name)) {
            client.fetchBytes(ApiRequest.put(ApiPaths.NODE_FAULTS).setJsonBody(faults));
        }
    }

    void stopNode(NodeName name) {
        Terminal.printDiagnostic("Stopping " + name + ".");
        clusterSupplier.get().getNodeProcess(name).stop();
        killedNodes.add(name);
    }

    void drainNode(NodeName name) {
        Terminal.printDiagnostic("Draining " + name + ".");
        sendRequest(name.site(), ApiRequest.post(ApiPaths.NODE_DRAIN, name.toString()));
        undoActions.add(() -> sendRequest(name.site(), ApiRequest.post(ApiPaths.NODE_ACTIVATE, name.toString())));
    }

    void pauseStreams(Site site) {
        Terminal.printDiagnostic("Pausing the streams from " + site.getName() + ".");
        sendRequest(site.getName(), ApiRequest.post(ApiPaths.REPLICATION_PAUSE));
        undoActions.add(() -> resumeStreams(site));
    }

    void resumeStreams(Site site) {
        sendRequest(site.getName(), ApiRequest.post(ApiPaths.REPLICATION_RESUME));
    }

    void rewindStreams(Site site) {
        Terminal.printDiagnostic("Rewinding the streams from " + site.getName() + ".");
        sendRequest(site.getName(), ApiRequest.post(ApiPaths.REPLICATION_REWIND));
    }

    private void sendRequest(String site, ApiRequest request) {
        try (var client = ApiClient.forSite(clusterFile, site)) {
            client.fetchBytes(request);
        }
    }

    /** Restarts the killed nodes, and waits until all of their replicas have caught up. */
    void restartNodes() {
        if (!killedNodes.isEmpty()) {
            startKilledNodes();
            waitUntilRecovered();
        }
    }

    /** Returns once the nodes answer. */
    void startKilledNodes() {
        Terminal.printDiagnostic("Restarting " + killedNodes + ".");
        List<NodeName> names = List.copyOf(killedNodes);
        killedNodes.clear();
        clusterSupplier.get().startNodes(names);
    }

    void waitUntilRecovered() {
        if (!observer.waitUntilRecovered(RECOVERY_TIMEOUT)) {
            throw new ToolException("replicas have not recovered: timeout=%s; see `twinsite status`"
                    .formatted(Durations.format(RECOVERY_TIMEOUT)));
        }
    }

    void changeLink(Function<LinkControl, LinkConditions> change) {
        LinkControl link = clusterSupplier.get().getLink();
        if (originalLink == null) {
            originalLink = link.getConditions();
        }
        Terminal.printDiagnostic("The link is " + change.apply(link) + ".");
    }

    void restoreLink() {
        LinkConditions conditions = originalLink;
        if (conditions != null) {
            changeLink(link -> link.setConditions(conditions));
            originalLink = null;
        }
    }

    void setClockOffset(List<NodeName> names, Duration offset) {
        Terminal.printDiagnostic("Setting the clock offset of %s to %s.".formatted(names, Durations.format(offset)));
        nodesWithClockOffset.addAll(names);
        names.forEach(name -> clusterSupplier.get().setClockOffset(name, offset));
    }

    void resetClocks() {
        if (!nodesWithClockOffset.isEmpty()) {
            setClockOffset(List.copyOf(nodesWithClockOffset), Duration.ZERO);
            nodesWithClockOffset.clear();
        }
    }

    void undoFaults() {
        restoreLink();
        undoActions.forEach(Runnable::run);
        undoActions.clear();
        restartNodes();
        resetClocks();
    }

    @Override
    public void close() {
        undoFaults();
    }
}

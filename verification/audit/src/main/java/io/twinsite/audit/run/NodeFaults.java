package io.twinsite.audit.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.audit.check.Findings;
import io.twinsite.audit.client.LocalCluster;
import io.twinsite.audit.history.Site;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Faults of one site's nodes. The site recovers fully between two faults, so at most one disk is bad at a time. */
final class NodeFaults {
    private static final int MAX_FAULT_MILLIS = 6000;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    /** The range of {@link #CLOCK_OFFSETS}. */
    static final Duration MAX_CLOCK_DIFFERENCE = Duration.ofMinutes(10).plusSeconds(90);

    private static final List<String> CLOCK_OFFSETS = List.of("-10m", "-90s", "-3s", "3s", "90s");

    private final LocalCluster cluster;
    private final Recorder recorder;
    private final Site site;
    private final SplittableRandom random;
    private final List<JsonNode> nodes;
    private final List<Consumer<JsonNode>> remainingFaults = new ArrayList<>();

    NodeFaults(LocalCluster cluster, Recorder recorder, Site site, SplittableRandom random) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.site = site;
        this.random = random;
        nodes = cluster.readSiteEntry(site).path("nodes").valueStream().toList();
    }

    /** Draws without replacement, so that every kind of fault occurs before any repeats. */
    void injectRandomFault(Findings findings) {
        if (remainingFaults.isEmpty()) {
            remainingFaults.addAll(List.of(
                    node -> interruptNodes(List.of(node), "kill", "start"),
                    node -> interruptNodes(List.of(node), "stop", "start"),
                    node -> interruptNodes(List.of(node), "pause", "resume"),
                    node -> interruptNodes(
                            nodes.stream().filter(other -> !other.equals(node)).toList(), "pause", "resume"),
                    _ -> interruptNodes(nodes, "kill", "start"),
                    this::wipeDisk,
                    this::restoreOldDisk,
                    this::stepClock));
        }
        remainingFaults.remove(random.nextInt(remainingFaults.size())).accept(nodes.get(random.nextInt(nodes.size())));
        findings.recordCase(
                "Site recovers by itself",
                Tasks.waitUntil(recorder.getApi(site)::areAllNodesReady, RECOVERY_TIMEOUT),
                site,
                recorder.getNanos());
        sleepRandomly();
    }

    private void interruptNodes(List<JsonNode> targets, String action, String undoAction) {
        Tasks.processConcurrently(targets, targets.size(), node -> controlNode(action, node));
        sleepRandomly();
        Tasks.processConcurrently(targets, targets.size(), node -> controlNode(undoAction, node));
    }

    private void wipeDisk(JsonNode node) {
        controlNode("kill", node);
        recorder.logEvent("wipe the disk of " + getName(node));
        Directories.deleteTree(getDataDirectory(node));
        controlNode("start", node);
    }

    /**
     * Two nodes acknowledge writes while a third is paused. Then one of the two stays down and the other returns
     * without those writes, so a majority that lacks them is running.
     */
    private void restoreOldDisk(JsonNode node) {
        JsonNode paused = nodes.get((nodes.indexOf(node) + 1) % nodes.size());
        JsonNode complete = nodes.get((nodes.indexOf(node) + 2) % nodes.size());
        Path copy = cluster.directory().resolve("old-disk-" + getName(node));
        controlNode("pause", node);
        Directories.copyTree(getDataDirectory(node), copy);
        controlNode("resume", node);
        controlNode("pause", paused);
        Tasks.sleepMillis(MAX_FAULT_MILLIS);
        controlNode("kill", complete);
        controlNode("kill", node);
        recorder.logEvent("restore the old disk of " + getName(node));
        Directories.replaceTree(getDataDirectory(node), copy);
        controlNode("resume", paused);
        controlNode("start", node);
        Tasks.sleepMillis(MAX_FAULT_MILLIS);
        controlNode("start", complete);
    }

    private void stepClock(JsonNode node) {
        for (String offset : List.of(CLOCK_OFFSETS.get(random.nextInt(CLOCK_OFFSETS.size())), "0s")) {
            recorder.logEvent("node clock " + getName(node) + " " + offset);
            cluster.requireCommand("node", "clock", getName(node), "--offset=" + offset);
            sleepRandomly();
        }
    }

    private void controlNode(String action, JsonNode node) {
        recorder.logEvent("node " + action + " " + getName(node));
        cluster.requireCommand("node", action, getName(node));
    }

    private void sleepRandomly() {
        Tasks.sleepMillis(random.nextInt(MAX_FAULT_MILLIS));
    }

    private static String getName(JsonNode node) {
        return node.path("name").asText();
    }

    private static Path getDataDirectory(JsonNode node) {
        return Path.of(node.path("data_directory").asText());
    }
}

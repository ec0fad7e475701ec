package io.twinsite.tools.report;

import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.MemberState;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.tools.Polling;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.terminal.Table;
import io.twinsite.tools.terminal.Terminal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads, follows and prints a site's placement. */
public final class Placements {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int POLLS_PER_PROGRESS_LINE = 10;

    private Placements() {}

    public static SitePlacement readPlacement(ApiClient client) {
        return client.fetchJson(ApiRequest.get(ApiPaths.CLUSTER_NODES), SitePlacement.class);
    }

    public static boolean isSettled(SitePlacement site) {
        return site.changingCount() == 0 && site.leaderlessCount() == 0;
    }

    /** Polls until {@code isDone}, and prints a line of progress every few seconds. */
    public static SitePlacement waitForPlacement(
            ApiClient client,
            Predicate<SitePlacement> isDone,
            Function<SitePlacement, String> describeSubject,
            Function<SitePlacement, String> describeReasons) {
        SitePlacement site = readPlacement(client);
        for (int pollCount = 1; !isDone.test(site); pollCount++) {
            if (pollCount % POLLS_PER_PROGRESS_LINE == 0) {
                Terminal.printDiagnostic("%s: %d partitions are changing, and %d have no leader.%s"
                        .formatted(
                                describeSubject.apply(site),
                                site.changingCount(),
                                site.leaderlessCount(),
                                describeReasons.apply(site)));
            }
            Polling.sleep(POLL_INTERVAL);
            site = readPlacement(client);
        }
        return site;
    }

    public static String describeWaitReasons(SitePlacement site) {
        return formatReason("No disk space for more replicas on %s.", site.nodesWithoutSpace())
                + formatReason(
                        "Waiting for the reinsertion of salvage files on %s, which needs the link, cluster version 3 and disk space.",
                        listLeavingSalvageNodes(site, /* isReachable= */ true))
                + formatReason(
                        "Waiting for the salvage files on %s, which is unreachable. Start it or, if its disk is lost, repeat `cluster remove-node` and confirm the loss.",
                        listLeavingSalvageNodes(site, /* isReachable= */ false))
                + formatReason(
                        "Cannot read %s. Recover its writes from the .ndjson.gz file beside it, and move it away.",
                        site.unreadableSalvageFiles())
                + formatReason("Waiting for the responses to queued writes on %s.", site.nodesWithQueuedWrites());
    }

    private static List<String> listLeavingSalvageNodes(SitePlacement site, boolean isReachable) {
        return site.nodes().stream()
                .filter(node -> node.state() == MemberState.LEAVING && node.reachable() == isReachable)
                .map(SitePlacement.NodePlacement::name)
                .filter(site.nodesWithPendingSalvage()::contains)
                .toList();
    }

    /** Says what a drain of {@code name} waits for. */
    public static String describeDrainWait(SitePlacement site, String name) {
        List<String> ineligibleNodes = site.nodes().stream()
                .filter(node -> !node.name().equals(name) && node.replicaCount() > 0)
                .filter(node -> !node.reachable() || node.state() != MemberState.ACTIVE)
                .map(node -> "%s (%s)".formatted(node.name(), node.reachable() ? formatState(node) : "unreachable"))
                .toList();
        return " Each leadership needs an up-to-date replica on another active, healthy node."
                + formatReason("Cannot take over: %s.", ineligibleNodes);
    }

    private static String formatState(SitePlacement.NodePlacement node) {
        return node.state().name().toLowerCase(Locale.ROOT);
    }

    private static String formatReason(String template, List<String> nodes) {
        return nodes.isEmpty() ? "" : " " + template.formatted(String.join(", ", nodes));
    }

    public static String describeNode(SitePlacement.NodePlacement node) {
        return "%s%s holds %d replicas and leads %d"
                .formatted(
                        node.name(), node.reachable() ? "" : " (unreachable)", node.replicaCount(), node.leaderCount());
    }

    public static void printPlacement(SitePlacement site) {
        var table = new Table("NODE", "RACK", "STATE", "REACHABLE", "REPLICAS", "LEADS");
        site.nodes()
                .forEach(node -> table.addRow(
                        node.name(),
                        node.rack(),
                        formatState(node),
                        node.reachable() ? "yes" : "no",
                        node.replicaCount(),
                        node.reachable() ? node.leaderCount() : "unknown"));
        table.print();
    }
}

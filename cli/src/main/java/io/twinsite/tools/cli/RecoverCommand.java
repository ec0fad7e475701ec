package io.twinsite.tools.cli;

import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.RecoveryPlan;
import io.twinsite.protocol.http.SitePlacement;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.report.Placements;
import io.twinsite.tools.terminal.CommandLines.SiteConverter;
import io.twinsite.tools.terminal.Terminal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "recover",
        description = "Restart the partitions that wait for nodes or disks which are gone for good. Can lose writes.")
final class RecoverCommand implements Runnable {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Mixin
    private final ConfirmationOptions confirmation = new ConfirmationOptions();

    @Mixin
    private final OutputOptions output = new OutputOptions();

    @Option(
            names = "--site",
            paramLabel = "SITE",
            converter = SiteConverter.class,
            description = "The site (default: each in turn).")
    private @Nullable String site;

    @Option(
            names = "--single-copy",
            description =
                    "If only one node of the site runs, acknowledge writes from its disk alone until another node starts.")
    private boolean allowsSingleCopy;

    @Override
    public void run() {
        clusterOptions.visitSiteOrBoth(site, this::recoverSite);
    }

    private void recoverSite(ApiClient client) {
        RecoveryPlan plan = client.fetchJson(ApiRequest.get(ApiPaths.CLUSTER_RECOVERY), RecoveryPlan.class);
        if (plan.repairingCount() > 0) {
            Terminal.printDiagnostic(
                    "%d partitions of %s are still repairing themselves. Repeat the command if they stay blocked."
                            .formatted(plan.repairingCount(), plan.site()));
        }
        if (plan.partitions().isEmpty()) {
            output.printResult(plan, "No partition of %s waits for a lost node or disk.".formatted(plan.site()));
            return;
        }
        String lostNodes = String.join(",", plan.lostNodes());
        printConsequences(plan, lostNodes);
        if (plan.countSingleCopies() > 0 && !allowsSingleCopy) {
            throw new ToolException(
                    "only one node of %s runs, so one disk failure would lose acknowledged writes. Start a second node, which may have an empty disk, and repeat the command; or accept that risk with --single-copy"
                            .formatted(plan.site()));
        }
        confirmation.confirmAction(
                "Continue only if all unreachable nodes are stopped for good, not merely cut off. If they return, their copies of these partitions are discarded.");
        var request = ApiRequest.post(ApiPaths.CLUSTER_RECOVERY).setParameter("lost_nodes", lostNodes);
        if (allowsSingleCopy) {
            request.setParameter("single_copy", true);
        }
        RecoveryPlan executed = client.fetchJson(request, RecoveryPlan.class);
        Placements.waitForPlacement(
                client,
                placement -> placement.leaderlessCount() == 0,
                SitePlacement::site,
                Placements::describeWaitReasons);
        output.printResult(
                executed,
                "Recovered %d partitions of %s. They now merge with %s; check the result with `twinsite verify`."
                        .formatted(executed.partitions().size(), plan.site(), Sites.getPeer(plan.site())));
    }

    private static void printConsequences(RecoveryPlan plan, String lostNodes) {
        String peer = Sites.getPeer(plan.site());
        Terminal.printDiagnostic("%d partitions of %s cannot serve without %s."
                .formatted(
                        plan.partitions().size(),
                        plan.site(),
                        lostNodes.isEmpty() ? "data that is missing or damaged on every node" : lostNodes));
        Terminal.printDiagnostic(
                "Each restarts from its most complete surviving replica. Acknowledged writes that neither that replica nor %s holds will be lost, as will locks, queued writes and conflict records that it lacks."
                        .formatted(peer));
        for (RecoveryPlan.PartitionRecovery recovery : plan.partitions()) {
            recovery.losses()
                    .forEach(loss -> Terminal.printDiagnostic(
                            "Partition %d loses %s.".formatted(recovery.partition(), Terminal.escapeText(loss))));
        }
        long emptyCount = plan.partitions().stream()
                .filter(RecoveryPlan.PartitionRecovery::empty)
                .count();
        if (emptyCount > 0) {
            Terminal.printDiagnostic("%d of them have no surviving data, and get all their documents from %s."
                    .formatted(emptyCount, peer));
        }
        long singleCopyCount = plan.countSingleCopies();
        if (singleCopyCount > 0) {
            Terminal.printDiagnostic(
                    "%d of them would acknowledge writes from a single copy until another node holds a replica."
                            .formatted(singleCopyCount));
        }
    }
}

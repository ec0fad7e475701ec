package io.twinsite.simulation.fault;

import io.twinsite.model.Site;
import io.twinsite.node.placement.PlacementOrder;
import io.twinsite.node.placement.RecoveryPlanner;
import io.twinsite.node.placement.SiteReplicas;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The faults after which one site goes backward (rule 10), and the operator who forces its recovery. */
final class Disasters {
    private static final Duration RECOVERY_DELAY = Duration.ofMillis(1200);
    private static final Duration CUT_DURATION_AFTER_RESTORE = Duration.ofSeconds(4);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Backups backups;
    private final DiskFaults diskFaults;
    private final PlacementFaults placement;
    private final Site site;
    private final Consumer<Site> listener;
    private boolean hasOperator;
    private boolean hasRestoredDuringCut;

    Disasters(
            SimulatedCluster cluster,
            Backups backups,
            DiskFaults diskFaults,
            PlacementFaults placement,
            Consumer<Site> listener) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.backups = backups;
        this.diskFaults = diskFaults;
        this.placement = placement;
        this.site = scheduler.pickElement(List.of(Site.values()));
        this.listener = listener;
    }

    List<Fault> listFaults() {
        return List.of(
                new Fault("majority_loss", _ -> stopTwoNodes()),
                new Fault("two_empty_disks", _ -> wipeTwoNodes()),
                new Fault("site_restore", _ -> restartSite(backups::restoreSite)),
                new Fault("site_restore_during_cut", _ -> restoreSiteDuringCut()),
                new Fault("site_wipe", _ -> wipeSite()),
                new Fault("site_rebuild", _ -> rebuildPartition()));
    }

    /** Occurs once per run, and forces a recovery unless the nodes return first. */
    private Runnable stopTwoNodes() {
        if (hasOperator) {
            return Fault.SKIPPED;
        }
        recordDisaster();
        List<SimulatedNode> nodes = pickTwoNodes();
        nodes.forEach(SimulatedNode::cutPower);
        scheduler.scheduleAfter(RECOVERY_DELAY.toNanos(), this::forceRecovery);
        // A sole survivor may restart or lose its disk too, after which the operator must recover again.
        startOperator(() -> true);
        return () -> nodes.forEach(SimulatedNode::startProcess);
    }

    /** Leaves every checker on until a recovery is forced, so a partition that elects a stale replica fails the run. */
    private Runnable wipeTwoNodes() {
        startOperator(() -> isAnyReplicaBlockedBy(BlockedCause.MAJORITY_LOST, BlockedCause.LOG_INCOMPLETE));
        return diskFaults.wipeNodes(pickTwoNodes());
    }

    private Runnable wipeSite() {
        // After a clock step, a disk from before the wipe can appear to hold the newer history.
        startOperator(() -> isAnyReplicaBlockedBy(BlockedCause.CONFLICTING_HISTORIES));
        return restartSite(backups::wipeSite);
    }

    /**
     * Occurs once per run. The site receives nothing between the backup and the restore, and then writes past its old
     * position, so that only the branch of its stream reveals the restore.
     */
    private Runnable restoreSiteDuringCut() {
        if (hasRestoredDuringCut) {
            return Fault.SKIPPED;
        }
        hasRestoredDuringCut = true;
        Runnable healLink =
                cluster.getNetwork().addRule((sender, receiver, _) -> sender.site() != site && receiver.site() == site);
        backups.takeBackup();
        return () -> {
            restartSite(backups::restoreLatestBackup).run();
            scheduler.scheduleAfter(CUT_DURATION_AFTER_RESTORE.toNanos(), healLink);
        };
    }

    private Runnable restartSite(Consumer<Site> diskReplacement) {
        recordDisaster();
        diskReplacement.accept(site);
        return () -> cluster.getNodes(site).forEach(SimulatedNode::startProcess);
    }

    private Runnable rebuildPartition() {
        recordDisaster();
        return new ProcessFaults(cluster)
                .runOnLeader(
                        cluster.getNodes(site).getFirst(),
                        leader -> leader.partition().getOutboundStream().startRebuild(() -> {}));
    }

    private void startOperator(BooleanSupplier isRecoveryPermitted) {
        if (!hasOperator) {
            hasOperator = true;
            placement.startCoordinator(site);
            scheduleInspection(isRecoveryPermitted);
        }
    }

    private void scheduleInspection(BooleanSupplier isRecoveryPermitted) {
        scheduler.scheduleAfter(RECOVERY_DELAY.toNanos(), () -> {
            int reportingCount =
                    placement.collectReplicas(site).getReportingNodes().size();
            if (reportingCount == cluster.getSettings().nodesPerSite() && isRecoveryPermitted.getAsBoolean()) {
                forceRecovery();
            }
            scheduleInspection(isRecoveryPermitted);
        });
    }

    private void forceRecovery() {
        SiteReplicas replicas = placement.collectReplicas(site);
        if (replicas.getReportingNodes().isEmpty()) {
            return;
        }
        for (PlacementOrder order : RecoveryPlanner.planRecovery(replicas, node -> "rack-" + node)) {
            recordDisaster();
            placement.executeOrder(site, order);
        }
    }

    private boolean isAnyReplicaBlockedBy(BlockedCause... causes) {
        return cluster.getGroups().stream()
                .filter(group -> group.site() == site)
                .flatMap(group -> cluster.listReplicas(group).stream())
                .map(replica -> replica.getRaftStatus().blockedCause())
                .anyMatch(List.of(causes)::contains);
    }

    private List<SimulatedNode> pickTwoNodes() {
        var nodes = new ArrayList<>(cluster.getNodes(site));
        Collections.shuffle(nodes, scheduler.getRandom());
        return nodes.subList(0, 2);
    }

    private void recordDisaster() {
        listener.accept(site);
        diskFaults.recordDisaster(site);
    }
}

package io.twinsite.simulation.fault;

import io.twinsite.model.Site;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.RecoveryPlanner;
import io.twinsite.shard.placement.SiteReplicas;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.Disaster.Kind;
import io.twinsite.simulation.cluster.GroupId;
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
    private static final Duration CUT_DURATION = Duration.ofSeconds(4);
    private static final Duration MIN_DISASTER_INTERVAL = Duration.ofSeconds(6);
    private static final Duration BACKLOG_RESTORE_DELAY = Duration.ofSeconds(7);
    private static final Duration LATEST_RESTORE_TIME = Duration.ofSeconds(9);

    /** Forks are told apart by terms that count wall seconds, and each election adds one. */
    private static final Duration RESTORE_DURATION = Duration.ofSeconds(4);

    private static final int OVERRIDE_COUNT = 8;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Backups backups;
    private final DiskFaults diskFaults;
    private final Site site;
    private final Consumer<Disaster> listener;
    private long disasterNanos;
    private boolean hasOperator;
    private boolean hasRestoredDuringCut;

    Disasters(SimulatedCluster cluster, Backups backups, DiskFaults diskFaults, Consumer<Disaster> listener) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.backups = backups;
        this.diskFaults = diskFaults;
        this.site = scheduler.pickElement(List.of(Site.values()));
        this.listener = listener;
    }

    /** Adds one kind of disaster to the {@code faults} of a run, or makes it the only fault. */
    void addRandomFault(List<Fault> faults) {
        var restoreWithLink = new Fault("site_restore_with_link", _ -> restoreSiteWithLink());
        Fault fault = scheduler.pickElement(List.of(
                restoreWithLink,
                new Fault("majority_loss", _ -> stopTwoNodes()),
                new Fault("majority_loss_during_cut", _ -> stopTwoNodesDuringCut()),
                new Fault("two_empty_disks", _ -> wipeTwoNodes()),
                new Fault("site_restore", _ -> restartSite(Kind.RESTORE, backups::restoreSite)),
                new Fault("site_restore_during_cut", _ -> restoreSiteDuringCut()),
                new Fault("site_restore_of_backlog", _ -> restoreBacklog()),
                new Fault("site_wipe", _ -> wipeSite(Kind.WIPE)),
                new Fault("site_wipe_during_cut", _ -> wipeSiteDuringCut(Kind.WIPE)),
                new Fault("site_wipe_with_override", _ -> wipeSiteDuringCut(Kind.WIPE_WITH_OVERRIDE)),
                new Fault("site_rebuild", _ -> rebuildPartition())));
        if (fault.equals(restoreWithLink)) {
            faults.clear();
        }
        faults.add(fault);
    }

    /** Adds one restore of the site, and the return of disks from before it. They are a third of the {@code faults}. */
    void addNewerDiskFaults(List<Fault> faults) {
        int copyCount = 1 + faults.size() / 4;
        faults.addAll(
                Collections.nCopies(copyCount, new Fault("site_restore_before_newer_disk", _ -> restoreSiteOnce())));
        faults.addAll(Collections.nCopies(
                copyCount,
                new Fault(
                        "newer_disk",
                        _ -> diskFaults.attachForkedDisks(scheduler.pickElement(cluster.getNodes(site))))));
    }

    /** Occurs once per run, and forces a recovery unless the nodes return first. */
    private Runnable stopTwoNodes() {
        if (hasOperator) {
            return Fault.SKIPPED;
        }
        List<SimulatedNode> nodes = pickTwoNodes();

        diskFaults.recordDisaster(site);
        nodes.forEach(SimulatedNode::cutPower);
        scheduler.scheduleAfter(RECOVERY_DELAY.toNanos(), this::forceRecovery);
        // A sole survivor may restart or lose its disk too, after which the operator must recover again.
        startOperator(() -> true);
        return () -> nodes.forEach(SimulatedNode::startProcess);
    }

    /** The two nodes return only after the recovery, with writes that the other site has not received. */
    private Runnable stopTwoNodesDuringCut() {
        if (hasOperator) {
            return Fault.SKIPPED;
        }
        Runnable healLink = cutLink();
        return () -> {
            Runnable startNodes = stopTwoNodes();
            scheduler.scheduleAfter(RECOVERY_DELAY.multipliedBy(2).toNanos(), () -> {
                healLink.run();
                startNodes.run();
            });
        };
    }

    /** Leaves every checker on until a recovery is forced, so a partition that elects a stale replica fails the run. */
    private Runnable wipeTwoNodes() {
        startOperator(() -> isAnyReplicaBlockedBy(BlockedCause.MAJORITY_LOST, BlockedCause.LOG_INCOMPLETE));
        return diskFaults.wipeNodes(pickTwoNodes());
    }

    private Runnable wipeSite(Kind kind) {
        // After a clock step, a disk from before the wipe can appear to hold the newer history.
        startOperator(() -> isAnyReplicaBlockedBy(BlockedCause.CONFLICTING_HISTORIES));
        return restartSite(kind, backups::wipeSite);
    }

    private Runnable wipeSiteDuringCut(Kind kind) {
        if (!isDisasterDue()) {
            return Fault.SKIPPED;
        }
        Runnable healLink = cutLink();
        Runnable startNodes = wipeSite(kind);
        return () -> {
            startNodes.run();
            scheduler.scheduleAfter(CUT_DURATION.toNanos(), healLink);
            // Some of the overrides come after the cut, and interrupt a copy.
            for (int count = 0; kind == Kind.WIPE_WITH_OVERRIDE && count < OVERRIDE_COUNT; count++) {
                scheduler.scheduleWithin(CUT_DURATION.multipliedBy(3).dividedBy(2), this::serveEmpty);
            }
        };
    }

    private void serveEmpty() {
        new ProcessFaults(cluster).runOnLeader(cluster.getNodes(site).getFirst(), leader -> {
            if (leader.partition().isLeader()
                    && ReplicaRecovery.of(leader.partition()).isAwaitingPeer()) {
                scheduler.addCoverage("recovery.overrides", 1);
                LeaderRecovery.of(leader.partition()).getOutboundHandshake().serveEmpty(() -> {});
            }
        });
    }

    /** Occurs once per run, because {@code RecoveryReads} compares with the site's history before its first disaster. */
    private Runnable restoreSiteWithLink() {
        return disasterNanos == 0 && isDisasterDue()
                ? restartSite(Kind.RESTORE_WITH_LINK, backups::restoreSite)
                : Fault.SKIPPED;
    }

    /** Leaves the site time to recover, after which nodes return with the disks that they had before the restore. */
    private Runnable restoreSiteOnce() {
        long nowNanos = scheduler.getNowNanos();
        if (disasterNanos > 0 || nowNanos < RESTORE_DURATION.toNanos() || nowNanos > LATEST_RESTORE_TIME.toNanos()) {
            return Fault.SKIPPED;
        }
        Runnable startNodes = restartSite(Kind.RESTORE, backups::restoreSite);
        cluster.getNodes(site).forEach(node -> node.preventStart(RESTORE_DURATION));
        startNodes.run();
        return Fault.NO_UNDO;
    }

    /** Returns whether the site has had time to take writes since the start, and since the latest disaster. */
    private boolean isDisasterDue() {
        return scheduler.getNowNanos() - disasterNanos > MIN_DISASTER_INTERVAL.toNanos();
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
            restartSite(Kind.RESTORE, backups::restoreLatestBackup).run();
            scheduler.scheduleAfter(CUT_DURATION.toNanos(), healLink);
        };
    }

    /**
     * Occurs once, and early enough to end before the other faults do. The backup holds unsent writes of a leader that
     * has had no handshake, which the site sends again after the other site may have deleted and purged their documents.
     */
    private Runnable restoreBacklog() {
        if (hasRestoredDuringCut || scheduler.getNowNanos() > BACKLOG_RESTORE_DELAY.toNanos()) {
            return Fault.SKIPPED;
        }
        hasRestoredDuringCut = true;
        Runnable healLink = cutLink();
        cluster.getNodes(site).forEach(SimulatedNode::killProcess);
        cluster.getNodes(site).forEach(SimulatedNode::startProcess);
        scheduler.scheduleAfter(CUT_DURATION.toNanos(), () -> {
            backups.takeBackup();
            healLink.run();
        });
        scheduler.scheduleAfter(
                BACKLOG_RESTORE_DELAY.toNanos(),
                () -> restartSite(Kind.RESTORE, backups::restoreLatestBackup).run());
        return Fault.NO_UNDO;
    }

    private Runnable cutLink() {
        return cluster.getNetwork().addRule((sender, receiver, _) -> sender.site() != receiver.site());
    }

    private Runnable restartSite(Kind kind, Consumer<Site> diskReplacement) {
        recordDisaster(listGroups(), kind);
        diskReplacement.accept(site);
        return () -> cluster.getNodes(site).forEach(SimulatedNode::startProcess);
    }

    private Runnable rebuildPartition() {
        return new ProcessFaults(cluster).runOnLeader(cluster.getNodes(site).getFirst(), leader -> {
            recordDisaster(List.of(leader.group()), Kind.PARTIAL);
            LeaderRecovery.of(leader.partition()).getOutboundHandshake().startRebuild(() -> {});
        });
    }

    private void startOperator(BooleanSupplier isRecoveryPermitted) {
        if (!hasOperator) {
            hasOperator = true;
            scheduleInspection(isRecoveryPermitted);
        }
    }

    private void scheduleInspection(BooleanSupplier isRecoveryPermitted) {
        scheduler.scheduleAfter(RECOVERY_DELAY.toNanos(), () -> {
            int reportingCount =
                    cluster.collectReplicas(site).getReportingNodes().size();
            if (reportingCount == cluster.getSettings().nodesPerSite() && isRecoveryPermitted.getAsBoolean()) {
                forceRecovery();
            }
            scheduleInspection(isRecoveryPermitted);
        });
    }

    private void forceRecovery() {
        SiteReplicas replicas = cluster.collectReplicas(site);
        if (replicas.getReportingNodes().isEmpty()) {
            return;
        }
        for (PlacementOrder order : RecoveryPlanner.planRecovery(replicas, node -> "rack-" + node)) {
            recordDisaster(List.of(new GroupId(site, order.partition())), Kind.PARTIAL);
            cluster.executeOrder(site, order);
        }
    }

    private boolean isAnyReplicaBlockedBy(BlockedCause... causes) {
        return listGroups().stream()
                .flatMap(group -> cluster.listReplicas(group).stream())
                .map(replica -> replica.getRaftStatus().blockedCause())
                .anyMatch(List.of(causes)::contains);
    }

    private List<SimulatedNode> pickTwoNodes() {
        var nodes = new ArrayList<>(cluster.getNodes(site));
        Collections.shuffle(nodes, scheduler.getRandom());
        return nodes.subList(0, 2);
    }

    private List<GroupId> listGroups() {
        return cluster.getGroups().stream()
                .filter(group -> group.site() == site)
                .toList();
    }

    private void recordDisaster(List<GroupId> groups, Kind kind) {
        disasterNanos = scheduler.getNowNanos();
        listener.accept(new Disaster(groups, kind));
        diskFaults.recordDisaster(site);
    }
}

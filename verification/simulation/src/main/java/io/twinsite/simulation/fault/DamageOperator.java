package io.twinsite.simulation.fault;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.GroupStatus.BlockedCause;
import io.twinsite.raft.Membership;
import io.twinsite.raft.RecoveryEpochs;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.shard.placement.PlacementOrder;
import io.twinsite.shard.placement.RecoveryPlanner;
import io.twinsite.simulation.cluster.Disaster;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Acts as the operator, after the faults have ended, in the cases of damage that no node may decide by itself. */
record DamageOperator(SimulatedCluster cluster, Consumer<Disaster> disasterListener) {
    private static final Duration INSPECTION_INTERVAL = Duration.ofSeconds(8);

    void scheduleInspection() {
        cluster.getScheduler().scheduleAfter(INSPECTION_INTERVAL.toNanos(), () -> {
            for (Site site : Site.values()) {
                RecoveryPlanner.planRecovery(cluster.collectReplicas(site), node -> "rack-" + node).stream()
                        .filter(order -> isCommitUndecidable(site, order) || isLossDuringFirstBoot(site, order))
                        .forEach(order -> forceRecovery(site, order));
            }
            cluster.getGroups().forEach(group -> cluster.findLeader(group).ifPresent(this::acceptLosses));
            scheduleInspection();
        });
    }

    /** Restarted voters wait for the entries of a damaged log, because their disks may be old. */
    private boolean isCommitUndecidable(Site site, PlacementOrder order) {
        List<Replica> replicas = cluster.listReplicas(new GroupId(site, order.partition()));
        boolean hasDamagedLog = replicas.stream()
                .anyMatch(replica ->
                        replica.node().getDisks().hasFlippedBit() && isBlockedBy(replica, BlockedCause.DATA_DAMAGED));
        if (!hasDamagedLog
                || replicas.stream().noneMatch(replica -> isBlockedBy(replica, BlockedCause.LOG_INCOMPLETE))) {
            return false;
        }
        // No fault here makes a second disk old. A recovery that would drop an entry known to be committed must fail
        // the run.
        if (!coversIndexes(order, replicas, status -> Math.max(status.appliedIndex(), status.commitIndex()))) {
            return false;
        }
        cluster.getScheduler().addCoverage("recovery.undecidable_commits", 1);
        return true;
    }

    /**
     * An initial voter that has never joined its group looks like a second lost disk, beside which the third may be stale.
     * Only one disk was lost, so a recovery that would drop any entry must fail the run.
     */
    private boolean isLossDuringFirstBoot(Site site, PlacementOrder order) {
        List<Replica> replicas = cluster.listReplicas(new GroupId(site, order.partition()));
        Membership initialMembership = cluster.getInitialMemberships().get(order.partition());
        List<Replica> unjoinedVoters = replicas.stream()
                .filter(replica -> replica.getRaftStatus().isRecovering()
                        && initialMembership.isVoter(replica.node().getId().number())
                        && !replica.node().hasJoinedGroup(order.partition()))
                .toList();
        boolean hasOtherLostDisk = replicas.stream()
                .anyMatch(replica -> replica.node().getLastDataLossNanos() > 0
                        && unjoinedVoters.stream().anyMatch(voter -> voter.node() != replica.node()));
        if (!hasOtherLostDisk
                || replicas.stream().noneMatch(replica -> isBlockedBy(replica, BlockedCause.MAJORITY_LOST))
                || !coversIndexes(order, replicas, status -> Math.max(status.appliedIndex(), status.lastIndex()))) {
            return false;
        }
        cluster.getScheduler().addCoverage("known_issue.disk_lost_during_first_boot", 1);
        return true;
    }

    /** Returns whether the log of the order's node reaches the index that {@code indexReader} gives for each replica. */
    private static boolean coversIndexes(
            PlacementOrder order, List<Replica> replicas, ToLongFunction<GroupStatus> indexReader) {
        long maxIndex = replicas.stream()
                .map(Replica::getRaftStatus)
                .mapToLong(indexReader)
                .max()
                .orElseThrow();
        return replicas.stream()
                .anyMatch(replica -> replica.node().getId().number() == order.node()
                        && replica.getRaftStatus().lastIndex() >= maxIndex);
    }

    private void forceRecovery(Site site, PlacementOrder order) {
        disasterListener.accept(new Disaster(List.of(new GroupId(site, order.partition())), Disaster.Kind.PARTIAL));
        cluster.executeOrder(site, order);
    }

    /** Replaces lost metadata with the other site's document, as the runbook does. A deleted one is no intact copy. */
    private void copyDocument(Replica leader, Key key) {
        cluster.findLeader(leader.group().getPeer())
                .ifPresent(peer -> submitRequest(peer, new Request.Get(key, true), response -> {
                    if (response instanceof Response.Found found
                            && !found.document().metadata().deleted()) {
                        var edit = new Update.Edit(
                                List.of(AttributeEdit.ofUpsert("copied", "true")),
                                found.document().content().body(),
                                false,
                                0,
                                true);
                        submitRequest(leader, new Request.Write(key, edit, Condition.NONE), _ -> {});
                    }
                }));
    }

    private void submitRequest(Replica leader, Request request, Consumer<Response> callback) {
        cluster.getScheduler()
                .scheduleAfter(
                        0,
                        () -> leader.process()
                                .deliverInput(
                                        leader.group().partition(), shard -> shard.submitRequest(request, callback)));
    }

    private static boolean isBlockedBy(Replica replica, BlockedCause cause) {
        return replica.getRaftStatus().blockedCause() == cause;
    }

    /** Only a forced recovery may lose a document, by discarding the copies of a record that is damaged on the survivor. */
    private void acceptLosses(Replica leader) {
        long term = leader.getRaftStatus().term();
        if (RecoveryEpochs.getElectionCount(term) == term
                || cluster.getNodes(leader.group().site()).stream().noneMatch(SimulatedNode::hadDamage)) {
            return;
        }
        for (var lost : leader.getShard().getRecordRepairer().getStatus().lostDocuments()) {
            Key key = lost.key();
            if (key != null
                    && lost.partition() == leader.group().partition()
                    && lost.silentNodes().isEmpty()) {
                cluster.getScheduler().addCoverage("recovery.accepted_losses", 1);
                // Any other loss beside an intact copy must end by a repair, and otherwise fails the run.
                boolean isMetadataLost = cluster.isMetadataLost(leader.group(), key);
                leader.process()
                        .deliverInput(
                                lost.partition(),
                                _ -> LeaderRecovery.acceptLoss(leader.partition(), key, response -> {
                                    if (isMetadataLost
                                            && response instanceof Response.Failure failure
                                            && failure.message().contains("holds an intact copy")) {
                                        copyDocument(leader, key);
                                    }
                                }));
            }
        }
    }
}

package io.twinsite.simulation.check;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.workload.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * P1 in a partition that has gone backward: each write that a surviving disk holds is applied at the other site, is
 * logged, or was replaced by a write of its own site. A write that only a lost or damaged disk held is exempt, as is one
 * whose conflict record only such a disk held.
 */
final class SurvivingWrites implements Invariant {
    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final RecoveredBranches branches;
    private final List<Operation> acceptedPuts = new ArrayList<>();

    SurvivingWrites(SimulatedCluster cluster, CommitHistory history, RecoveredBranches branches) {
        this.cluster = cluster;
        this.history = history;
        this.branches = branches;
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (operation.request() instanceof Request.Write write
                && write.update() instanceof Update.Put
                && (operation.response() instanceof Response.Queued
                        || operation.hasErrorCode(ErrorCode.LOST_TO_HOLDER))) {
            acceptedPuts.add(operation);
        }
    }

    @Override
    public void onQuiescence() {
        for (GroupId group : cluster.getGroups()) {
            if (!history.isIntact(group) || !history.isIntact(group.getPeer())) {
                branches.listBranches(group).forEach(this::checkStreamedWrites);
            }
            if (!history.isIntact(group) && hasAllDisks(group.site())) {
                checkAcceptedPuts(group);
            }
        }
    }

    private boolean hasAllDisks(Site site) {
        return cluster.getNodes(site).stream().allMatch(node -> node.getLastDataLossNanos() == 0);
    }

    /** Covers the puts that were acknowledged before they had a place in the stream. */
    private void checkAcceptedPuts(GroupId group) {
        Set<ByteBuffer> bodies = new HashSet<>();
        for (BranchHistory branch : branches.listBranches(group)) {
            listKeys(branch).stream()
                    .flatMap(key -> getDocument(branch, key).getStreamedWrites().values().stream())
                    .forEach(write -> bodies.add(ByteBuffer.wrap(write.content().body())));
        }
        cluster.findLeader(group).orElseThrow().listConflicts().stream()
                .map(ConflictRecord::loserContent)
                .forEach(content -> bodies.add(ByteBuffer.wrap(content.body())));
        for (Operation operation : acceptedPuts) {
            if (cluster.getGroup(operation.site(), operation.getKey()).equals(group)
                    && operation.request() instanceof Request.Write write
                    && write.update() instanceof Update.Put put) {
                Violation.checkThat(
                        bodies.contains(ByteBuffer.wrap(put.body())) || hasRequestRecord(group, operation.getKey()),
                        "P1: a queued write was neither applied nor logged, although no disk was lost",
                        operation);
            }
        }
    }

    /** The record of a salvaged conditional put holds the request instead of the body. */
    private boolean hasRequestRecord(GroupId group, Key key) {
        return cluster.findLeader(group).orElseThrow().listConflicts().stream()
                .anyMatch(conflict ->
                        conflict.key().equals(key) && conflict.bodyState() == ConflictRecord.BodyState.NOT_EVALUATED);
    }

    private void checkStreamedWrites(BranchHistory source) {
        long survivingSequence = branches.isCurrent(source)
                ? Long.MAX_VALUE
                : source.findSurvivingPosition(cluster, PartitionStatus::lastSequence);
        for (Key key : listKeys(source)) {
            List<Mutation> writes = getDocument(source, key).getStreamedWrites().values().stream()
                    .filter(write -> write.sequence() <= survivingSequence)
                    .toList();
            for (int index = 0; index < writes.size(); index++) {
                Mutation write = writes.get(index);
                boolean isReplaced = index + 1 < writes.size() && isDirectSuccessor(writes.get(index + 1), write);
                if (!isReplaced && !hasSalvagedSuccessor(write)) {
                    checkVerdict(source, write);
                }
            }
        }
    }

    /** Of one site's salvaged writes to a key, only the last gets a verdict. */
    private boolean hasSalvagedSuccessor(Mutation write) {
        Site site = write.version().site();
        return !history.isIntact(site, write.key())
                && cluster.getNodes(site).stream()
                        .flatMap(node -> node.getSalvage().listWrites().stream()
                                .filter(other -> other.key().equals(write.key())
                                        && other.version().site() == site)
                                .dropWhile(other -> !other.version().equals(write.version())))
                        .anyMatch(other -> other.version().isNewerThan(write.version()));
    }

    private static boolean isDirectSuccessor(Mutation successor, Mutation write) {
        Site peer = write.version().site().getPeer();
        return write.version().isNewerThan(new Version(successor.vector().getEntry(peer), peer));
    }

    private void checkVerdict(BranchHistory source, Mutation write) {
        List<BranchHistory> targets = branches.listBranches(source.getGroup().getPeer());
        if (targets.stream().noneMatch(target -> mustRetainVerdict(target, source, write))
                || isStreamedAgain(source, write)) {
            return;
        }
        List<Mutation> successors = branches.listBranches(source.getGroup()).stream()
                .flatMap(branch -> getDocument(branch, write.key()).getStreamedWrites().values().stream()
                        .dropWhile(other -> !other.version().equals(write.version())))
                .toList();
        boolean isApplied =
                targets.stream().anyMatch(target -> isApplied(getDocument(target, write.key()), write, successors));
        boolean isLogged = Stream.of(source.getGroup(), source.getGroup().getPeer())
                .map(group -> cluster.findLeader(group).orElseThrow().getQueries())
                .anyMatch(queries -> queries.findConflict(write.key(), write.version()) != null);
        Violation.checkThat(
                isApplied || isLogged,
                "P1: a write that survived a disaster was neither applied nor logged",
                write,
                "branch_start_nanos=" + source.getStartNanos(),
                "is_current=" + branches.isCurrent(source),
                "is_committed_by_recovery=" + isCommittedByRecovery(source, write));
        cluster.getScheduler()
                .addCoverage(branches.isCurrent(source) ? "recovery.checked_writes" : "recovery.surviving_writes", 1);
    }

    /** Returns whether {@code source} started with {@code write} in its backlog, although no earlier branch committed it. */
    private boolean isCommittedByRecovery(BranchHistory source, Mutation write) {
        return source.getStartNanos() > 0
                && getDocument(source, write.key()).findWriteIndex(write.version()) <= 0
                && branches.listBranches(source.getGroup()).stream()
                        .filter(branch -> branch.getStartNanos() < source.getStartNanos())
                        .noneMatch(branch -> getDocument(branch, write.key())
                                .getStreamedWrites()
                                .containsKey(write.version()));
    }

    /** Rule 9: an elided put is applied through a successor, if it beats what the successor replaced. */
    private static boolean isApplied(DocumentHistory target, Mutation write, List<Mutation> successors) {
        return target.findWriteIndex(write.version()) >= 0
                || target.getEarlierVersions().contains(write.version())
                || successors.stream()
                        .mapToInt(successor -> target.findWriteIndex(successor.version()))
                        .filter(index -> index > 0)
                        .limit(1)
                        .anyMatch(index -> write.version()
                                .isNewerThan(target.getStates().get(index - 1).version()));
    }

    /** A target that is being rebuilt copies documents, and gives no verdicts. */
    private boolean mustRetainVerdict(BranchHistory target, BranchHistory source, Mutation write) {
        DocumentHistory document = getDocument(source, write.key());
        int index = document.findWriteIndex(write.version());
        long commitNanos = index < 0 ? 0 : document.getStates().get(index).commitNanos();
        return history.isIntact(target.getGroup())
                || (commitNanos > target.getStartNanos()
                        && !target.getCommits()
                                .mayBeRebuilt(new DocumentId(target.getGroup().site(), write.key()), commitNanos)
                        && history.isIntact(source.getGroup())
                        && (branches.isCurrent(target)
                                || write.sequence()
                                        <= target.findSurvivingPosition(cluster, PartitionStatus::checkpoint)));
    }

    /** A write that a later branch has inherited or reinserted is checked there. */
    private boolean isStreamedAgain(BranchHistory source, Mutation write) {
        return branches.listBranches(source.getGroup()).stream()
                .filter(branch -> branch.getStartNanos() > source.getStartNanos())
                .anyMatch(branch ->
                        getDocument(branch, write.key()).getStreamedWrites().containsKey(write.version()));
    }

    private List<Key> listKeys(BranchHistory branch) {
        return branch.getCommits().listDocumentIds().stream()
                .filter(id -> cluster.getGroup(id.site(), id.key()).equals(branch.getGroup()))
                .map(DocumentId::key)
                .toList();
    }

    private static DocumentHistory getDocument(BranchHistory branch, Key key) {
        return branch.getCommits().getDocument(branch.getGroup().site(), key);
    }
}

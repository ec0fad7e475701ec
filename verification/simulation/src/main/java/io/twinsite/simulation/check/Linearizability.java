package io.twinsite.simulation.check;

import io.twinsite.model.Document;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.raft.GroupStatus;
import io.twinsite.simulation.check.DocumentHistory.State;
import io.twinsite.simulation.cluster.GroupId;
import io.twinsite.simulation.cluster.Replica;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.workload.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** P2: every response agrees with a state that was current while its request was in progress. */
final class Linearizability implements Invariant {
    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final List<EarlyAnswer> earlyAnswers = new ArrayList<>();

    private final Map<GroupId, NavigableMap<Long, Long>> changeSequencesByIndex = new HashMap<>();

    /** A former leader answers from its commit index, which can be ahead of every state machine and so of the history. */
    private record EarlyAnswer(Operation operation, GroupId group, long commitIndex) {}

    Linearizability(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        try {
            checkOperation(operation, Long.MAX_VALUE);
        } catch (Violation violation) {
            var group = cluster.getGroup(operation.site(), operation.getKey());
            var replicas = cluster.listReplicas(group).stream()
                    .filter(replica ->
                            operation.branch() == null || replica.getBranch().equals(operation.branch()))
                    .toList();
            GroupStatus latest = replicas.stream()
                    .map(Replica::getRaftStatus)
                    .max(Comparator.comparingLong(GroupStatus::commitIndex))
                    .orElseThrow(() -> violation);
            // A read is answered from the applied state.
            if (operation.request() instanceof Request.Get
                    || replicas.stream()
                            .anyMatch(replica -> replica.getRaftStatus().appliedIndex() >= latest.commitIndex())
                    || !mayBeDurableOnQuorum(replicas, latest)) {
                throw violation;
            }
            earlyAnswers.add(new EarlyAnswer(operation, group, latest.commitIndex()));
        }
    }

    @Override
    public void onEntriesApplied(Replica replica) {
        if (!history.isIntact(replica.group())) {
            return;
        }
        var changeSequences = changeSequencesByIndex.computeIfAbsent(replica.group(), _ -> new TreeMap<>());
        LongConsumer recorder = index -> changeSequences.computeIfAbsent(
                index, _ -> replica.getQueries().getStatus().changeSequence());
        // One step can apply entries on both sides of an answer's commit index.
        replica.partition().setApplyListener(recorder);
        recorder.accept(replica.partition().getAppliedIndex());
        for (var answer : List.copyOf(earlyAnswers)) {
            var bound = changeSequences.ceilingEntry(answer.commitIndex());
            if (answer.group().equals(replica.group()) && bound != null) {
                earlyAnswers.remove(answer);
                checkOperation(answer.operation(), bound.getValue());
            }
        }
    }

    @Override
    public void onQuiescence() {
        earlyAnswers.forEach(answer -> Violation.checkThat(
                !history.isContinued(answer.group()), "P1: an answer's commit index was never applied", answer));
    }

    // A voter that is stopped or recovering may have synced the entry before its fault.
    private static boolean mayBeDurableOnQuorum(List<Replica> replicas, GroupStatus status) {
        var membership = status.membership();
        List<Integer> lackingNodes = replicas.stream()
                .filter(replica -> !replica.getRaftStatus().isRecovering())
                .filter(replica ->
                        replica.getShard().getRaft().getDurableIndex(status.groupId()) < status.commitIndex())
                .map(replica -> replica.node().getId().number())
                .toList();
        return Quorums.isQuorum(membership, node -> !lackingNodes.contains(node));
    }

    private void checkOperation(Operation operation, long maxChangeSequence) {
        if (!history.isIntact(operation.site(), operation.getKey())) {
            return;
        }
        var states = history.getDocument(operation.site(), operation.getKey()).listStatesDuring(operation).stream()
                .takeWhile(state -> state.changeSequence() <= maxChangeSequence)
                .toList();
        switch (operation.response()) {
            case Response.Found found -> checkRead(operation, found.document(), states);
            case Response.LockGranted granted -> checkRead(operation, granted.document(), states);
            case Response.Written written -> checkWrite(operation, written, states);
            case Response.Failure failure ->
                Violation.checkThat(
                        states.stream().anyMatch(state -> explainsFailure(state, operation.request(), failure.code())),
                        "P2: no current state explains a failure",
                        operation,
                        states);
            default -> {}
        }
    }

    private void checkRead(Operation operation, Document document, List<State> states) {
        var metadata = document.metadata();
        boolean wasCurrent = states.stream()
                .anyMatch(state -> state.cas() == metadata.cas()
                        && state.version().equals(metadata.version())
                        && state.isDeleted() == metadata.deleted());
        Violation.checkThat(wasCurrent, "P2: a read returned a stale or uncommitted document", operation, states);
        Violation.checkThat(
                history.hasStreamedContent(document),
                "P2: a read returned content that its version never had",
                operation);
    }

    private static void checkWrite(Operation operation, Response.Written written, List<State> states) {
        int index = states.stream().map(State::cas).toList().lastIndexOf(written.cas());
        Violation.checkThat(
                index > 0 && states.get(index).version().equals(written.version()),
                "P1: an acknowledged write is not committed",
                operation,
                states);
        var write = (Request.Write) operation.request();
        // The workload's edits of local attributes never change the body.
        boolean isImport = write.update() instanceof Update.Edit edit && edit.hasOnlyLocalEdits();
        Violation.checkThat(
                isImport == (states.get(index).kind() == Change.Kind.IMPORT),
                "rule 6: an import and a write were confused",
                operation,
                states);
        Violation.checkThat(
                !write.condition().isMigrated()
                        || written.timestamp() == write.condition().cas()
                        || (write.condition().kind() == Condition.Kind.MIGRATED_OVER_PURGES
                                && states.get(index - 1).isDeleted()
                                && written.timestamp() > write.condition().cas()),
                "rule 13: a migrated write lost its timestamp",
                operation,
                states);
        Violation.checkThat(
                satisfiesCondition(states.get(index - 1), write.condition()),
                "P2: a write ignored its condition",
                operation,
                states);
    }

    private boolean explainsFailure(State state, Request request, ErrorCode code) {
        return switch (code) {
            case NOT_FOUND -> state.isDeleted();
            case EXISTS -> !state.isDeleted();
            case CAS_MISMATCH ->
                request instanceof Request.Write write && write.condition().cas() != state.cas();
            case NOT_NEWER ->
                request instanceof Request.Write write
                        && write.condition().cas() <= state.version().timestamp();
            case BELOW_PURGE_FLOOR ->
                state.isDeleted()
                        && request instanceof Request.Write write
                        && write.condition().kind() == Condition.Kind.MIGRATED
                        && history.mayHavePurged(write.key(), write.condition().cas());
            default -> true;
        };
    }

    private static boolean satisfiesCondition(State state, Condition condition) {
        return switch (condition.kind()) {
            case NONE -> true;
            case ABSENT -> state.isDeleted();
            case EXISTS -> !state.isDeleted();
            // A tombstone that has been purged is at or below the floor.
            case MIGRATED -> condition.cas() > state.version().timestamp();
            case MIGRATED_OVER_PURGES ->
                state.isDeleted() || condition.cas() > state.version().timestamp();
            case CAS -> !state.isDeleted() && (condition.hasLockToken() || condition.cas() == state.cas());
        };
    }
}

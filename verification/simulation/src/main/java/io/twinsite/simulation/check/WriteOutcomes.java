package io.twinsite.simulation.check;

import io.twinsite.model.Attributes;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.workload.ExpiryMix;
import io.twinsite.simulation.workload.Operation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** P1: each put has exactly the effect that its response claims, and one without a response has at most one. */
final class WriteOutcomes implements Invariant {
    private final SimulatedCluster cluster;
    private final CommitHistory history;
    private final Map<ByteBuffer, Operation> putsByBody = new LinkedHashMap<>();

    private enum Outcome {
        STREAMED,
        LOST_TO_HOLDER
    }

    WriteOutcomes(SimulatedCluster cluster, CommitHistory history) {
        this.cluster = cluster;
        this.history = history;
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (operation.request() instanceof Request.Write write
                && write.update() instanceof Update.Put put
                && ExpiryMix.namesEvenSecond(write)) {
            putsByBody.put(ByteBuffer.wrap(put.body()), operation);
        }
    }

    @Override
    public void onQuiescence() {
        var outcomesByBody = new HashMap<ByteBuffer, List<Outcome>>();
        for (var id : history.listDocumentIds()) {
            history.getDocument(id.site(), id.key())
                    .getStreamedWrites()
                    .values()
                    .forEach(write -> addOutcome(outcomesByBody, write.content(), Outcome.STREAMED));
        }
        for (var group : cluster.getGroups()) {
            cluster.findLeader(group).orElseThrow().listConflicts().stream()
                    .filter(conflict -> conflict.reason() == ConflictRecord.Reason.LOCK_HOLDER)
                    .forEach(conflict -> addOutcome(outcomesByBody, conflict.loserContent(), Outcome.LOST_TO_HOLDER));
        }
        putsByBody.forEach((body, operation) -> {
            var outcomes = outcomesByBody.getOrDefault(body, List.of());
            Violation.checkThat(
                    !history.isIntact(operation.site(), operation.getKey()) || matchesResponse(operation, outcomes),
                    "P1: a write's effect contradicts its response",
                    operation,
                    outcomes);
        });
    }

    // An attribute edit repeats an earlier put's body, and unlike a put it leaves user attributes. A touch leaves an
    // odd second.
    private static void addOutcome(Map<ByteBuffer, List<Outcome>> outcomesByBody, Content content, Outcome outcome) {
        if (content.userAttributes().equals(Attributes.EMPTY) && !ExpiryMix.isOddSecond(content.expiryMillis())) {
            outcomesByBody
                    .computeIfAbsent(ByteBuffer.wrap(content.body()), _ -> new ArrayList<>())
                    .add(outcome);
        }
    }

    private static boolean matchesResponse(Operation operation, List<Outcome> outcomes) {
        if (operation.hasErrorCode(ErrorCode.AMBIGUOUS)) {
            return outcomes.size() <= 1;
        }
        return switch (operation.response()) {
            case Response.Written _ -> outcomes.equals(List.of(Outcome.STREAMED));
            case Response.Queued _ -> outcomes.size() == 1;
            default ->
                operation.hasErrorCode(ErrorCode.LOST_TO_HOLDER)
                        ? outcomes.equals(List.of(Outcome.LOST_TO_HOLDER))
                        : outcomes.isEmpty();
        };
    }
}

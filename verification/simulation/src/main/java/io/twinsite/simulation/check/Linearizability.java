package io.twinsite.simulation.check;

import io.twinsite.model.Document;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.simulation.check.DocumentHistory.State;
import io.twinsite.simulation.workload.Operation;
import java.util.List;

/** P2: every response agrees with a state that was current while its request was in progress. */
final class Linearizability implements Invariant {
    private final CommitHistory history;

    Linearizability(CommitHistory history) {
        this.history = history;
    }

    @Override
    public void onOperationCompleted(Operation operation) {
        if (!history.isIntact(operation.site())) {
            return;
        }
        var states = history.getDocument(operation.site(), operation.getKey()).listStatesDuring(operation);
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
        if (history.isIntact(metadata.version().site())) {
            var write = history.findStreamedWrite(document.key(), metadata.version());
            Violation.checkThat(
                    write != null && write.content().equals(document.content()),
                    "P2: a read returned content that its version never had",
                    operation);
        }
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
        boolean isImport = write.update() instanceof Update.Edit edit
                && edit.edits().stream().allMatch(AttributeEdit::isLocal);
        Violation.checkThat(
                isImport == (states.get(index).kind() == Change.Kind.IMPORT),
                "rule 6: an import and a write were confused",
                operation,
                states);
        Violation.checkThat(
                satisfiesCondition(states.get(index - 1), write.condition()),
                "P2: a write ignored its condition",
                operation,
                states);
    }

    private static boolean explainsFailure(State state, Request request, ErrorCode code) {
        return switch (code) {
            case NOT_FOUND -> state.isDeleted();
            case EXISTS -> !state.isDeleted();
            case CAS_MISMATCH ->
                request instanceof Request.Write write && write.condition().cas() != state.cas();
            default -> true;
        };
    }

    private static boolean satisfiesCondition(State state, Condition condition) {
        return switch (condition.kind()) {
            case NONE -> true;
            case ABSENT -> state.isDeleted();
            case EXISTS -> !state.isDeleted();
            case CAS -> !state.isDeleted() && (condition.hasLockToken() || condition.cas() == state.cas());
        };
    }
}

package io.twinsite.simulation.check;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.Verdict;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.simulation.cluster.SimulatedCluster;
import java.util.List;

/** P1 and P3: the other site applies each streamed write or logs it as lost, never both, and logs nothing else. */
record ExactlyOneVerdict(SimulatedCluster cluster, CommitHistory history) implements Invariant {
    @Override
    public void onQuiescence() {
        history.listDocumentIds().stream()
                .filter(id -> history.isIntactAtBothSites(id.key()))
                .forEach(this::checkVerdicts);
        for (var group : cluster.getGroups()) {
            if (!history.isIntact(group) || !history.isIntact(group.getPeer())) {
                continue;
            }
            var leader = cluster.findLeader(group).orElseThrow();
            var conflicts = leader.listConflicts();
            var status = leader.getQueries().getStatus();
            Violation.checkThat(
                    conflicts.size() == status.conflictsLost(),
                    "P3: a loser was logged twice",
                    leader,
                    status,
                    conflicts.size());
            conflicts.forEach(conflict -> checkRecord(group.site(), conflict));
            long streamId = LeaderRecovery.of(leader.partition())
                    .getOutboundHandshake()
                    .getIdentity()
                    .getStreamId();
            Violation.checkThat(
                    streamId == StreamOffer.INITIAL_STREAM_ID,
                    "rule 10: a stream was replaced although no site went backward",
                    leader);
        }
    }

    private void checkVerdicts(DocumentId source) {
        var targetSite = source.site().getPeer();
        var targetQueries = cluster.findLeader(cluster.getGroup(targetSite, source.key()))
                .orElseThrow()
                .getQueries();
        var target = history.getDocument(targetSite, source.key());
        int successorIndex = -1;
        for (var write : List.copyOf(history.getDocument(source.site(), source.key())
                        .getStreamedWrites()
                        .values())
                .reversed()) {
            int index = target.findWriteIndex(write.version());
            boolean isLost = targetQueries.findConflict(write.key(), write.version()) != null;
            if (index < 0 && !isLost) {
                // Rule 9: an elided put is applied through its successor, if it beats what the successor replaced.
                boolean isApplied = write.kind() == Mutation.Kind.PUT
                        && successorIndex > 0
                        && write.version()
                                .isNewerThan(target.getStates()
                                        .get(successorIndex - 1)
                                        .version());
                Violation.checkThat(isApplied, "P1: a write was neither applied nor logged", write);
                cluster.getScheduler().addCoverage("verdict.applied_through_successor", 1);
            } else {
                Violation.checkThat(index < 0 || !isLost, "P3: a write was both applied and logged", write);
                successorIndex = index;
            }
            var verdict = targetQueries.findVerdict(write.key(), write.version(), write.sequence());
            Violation.checkThat(
                    verdict == (isLost ? Verdict.LOST : Verdict.APPLIED),
                    "P1: the reported verdict is wrong",
                    write,
                    verdict);
        }
    }

    private void checkRecord(Site site, ConflictRecord conflict) {
        // A queued edit that fails without a client is logged beside the document that it met.
        boolean isFailedEdit = conflict.reason() == ConflictRecord.Reason.NOT_APPLICABLE;
        boolean hasWinner = (isFailedEdit || conflict.winnerVersion().isNewerThan(conflict.loserVersion()))
                && history.getDocument(site, conflict.key()).findWriteIndex(conflict.winnerVersion()) > 0;
        Violation.checkThat(hasWinner, "P3: a record names no newer, stored winner", conflict);
        checkWinnerContent(site, conflict);
        var write = history.findStreamedWrite(conflict.key(), conflict.loserVersion());
        if (conflict.loserVersion().site() == site) {
            Violation.checkThat(write == null, "P3: a write that lost to a lock holder was streamed", conflict);
            return;
        }
        if (write == null || write.vector().coversVersion(conflict.winnerVersion())) {
            throw new Violation("P3: a record's loser is not a concurrent write", conflict);
        }
        boolean hasBody = switch (conflict.bodyState()) {
            case PRESENT ->
                conflict.loserContent().equals(write.content())
                        && conflict.loserDeleted() == write.kind().isTombstone();
            case DISCARDED -> cluster.getSettings().mayDiscardBodies();
            case PENDING, NOT_EVALUATED -> false;
        };
        Violation.checkThat(hasBody, "P3: a record lacks the loser's body", conflict, write);
        cluster.getScheduler()
                .addCoverage(
                        "verdict.body_discarded", conflict.bodyState() == ConflictRecord.BodyState.DISCARDED ? 1 : 0);
        cluster.getScheduler()
                .addCoverage(
                        "verdict.timestamp_tie",
                        conflict.loserVersion().timestamp()
                                        == conflict.winnerVersion().timestamp()
                                ? 1
                                : 0);
    }

    private void checkWinnerContent(Site site, ConflictRecord conflict) {
        var winner = history.findStreamedWrite(conflict.key(), conflict.winnerVersion());
        if (winner == null) {
            throw new Violation("P3: a record's winner was never streamed", conflict);
        }
        var expectedContent = winner.kind().isTombstone() ? WinnerContent.DELETED : WinnerContent.of(winner.content());
        boolean isRecorded = conflict.winnerContent().state() != WinnerContent.State.NOT_RECORDED;
        boolean isExpired = conflict.winnerContent().equals(WinnerContent.DELETED)
                && history.getDocument(site, conflict.key()).hasExpired(conflict.winnerVersion());
        // ConflictFeeds checks that only the records from before cluster version 2 lack the content.
        Violation.checkThat(
                !isRecorded || isExpired || conflict.winnerContent().equals(expectedContent),
                "P3: a record lacks the winner's body",
                conflict,
                winner);
        cluster.getScheduler().addCoverage("verdict.winner_body", isRecorded ? 1 : 0);
    }
}

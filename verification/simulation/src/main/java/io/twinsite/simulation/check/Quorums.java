package io.twinsite.simulation.check;

import io.twinsite.raft.Membership;
import java.util.function.IntPredicate;

/** The checkers' own definition of a quorum, so that an error in {@link Membership#isQuorum} fails a run. */
final class Quorums {
    private static final int VOTER_COUNT_DURING_MOVE = 4;

    private Quorums() {}

    /** A majority of the voters is a quorum, as are the two voters that stay while a third is being replaced. */
    static boolean isQuorum(Membership membership, IntPredicate isCounted) {
        var countedVoters = membership.voters().stream().filter(isCounted::test).toList();
        return 2 * countedVoters.size() > membership.voters().size()
                || (membership.voters().size() == VOTER_COUNT_DURING_MOVE
                        && countedVoters.size() == 2
                        && countedVoters.equals(membership.tieBreakers()));
    }
}

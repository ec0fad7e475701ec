/** One replica. A node is modified only between {@link State#editNode} and the publication of its state. */
final class Node implements Cloneable {
    private static final int INDEX_BITS = 3;
    private static final int INDEX_MASK = 7;

    enum Role {
        FOLLOWER,
        CANDIDATE,
        LEADER,
        RECOVERING
    }

    Role role = Role.FOLLOWER;
    int term = 1;
    boolean hasVoted = true;
    int log;

    /** False from a boot with an empty disk until the end of recovery, across restarts. */
    boolean isInitialized = true;

    /** The committed log up to the newest membership entry that this node knows to be committed. */
    int committedMembership;

    /** The nodes that voted for a candidate, or that reported to a recovering node. */
    int responders;

    int logFloor;
    int barrierIndex;
    int commitIndex;
    private int matchIndexes;

    int getMatchIndex(int nodeId) {
        return matchIndexes >> (nodeId * INDEX_BITS) & INDEX_MASK;
    }

    void setMatchIndex(int nodeId, int index) {
        matchIndexes += (index - getMatchIndex(nodeId)) << (nodeId * INDEX_BITS);
    }

    /** Returns the log that defines this node's latest membership. */
    int getMembershipLog() {
        int logged = Log.trimToMembership(log);
        return Log.getLastPosition(logged) > Log.getLastPosition(committedMembership) ? logged : committedMembership;
    }

    boolean isElectable(int nodeId, Mutant mutant) {
        return Log.hasNode(Log.getVoters(getMembershipLog()), nodeId)
                || (mutant == Mutant.REMOVED_VOTER_CAMPAIGNS
                        && Log.hasNode(Log.getVoters(committedMembership), nodeId));
    }

    boolean acceptsLog(int candidateLog) {
        int ownPosition = Math.max(Log.getLastPosition(log), Log.getLastPosition(committedMembership));
        return role != Role.RECOVERING && Log.getLastPosition(candidateLog) >= Math.max(ownPosition, logFloor);
    }

    void observeTerm(int observedTerm) {
        if (observedTerm <= term) {
            return;
        }
        term = observedTerm;
        barrierIndex = 0;
        if (role != Role.RECOVERING) {
            role = Role.FOLLOWER;
            hasVoted = false;
            responders = 0;
            commitIndex = 0;
            matchIndexes = 0;
        }
    }

    /** All committed logs are prefixes of one log, so the larger number is the longer prefix. */
    void observeCommitted(int committedLog) {
        committedMembership = Math.max(committedMembership, Log.trimToMembership(committedLog));
    }

    /** Omits values that can no longer affect any transition, which merges equivalent states. */
    long extendFingerprint(long fingerprint) {
        int usefulMatchIndexes = 0;
        for (int nodeId = 0; matchIndexes >> (nodeId * INDEX_BITS) != 0; nodeId++) {
            int index = getMatchIndex(nodeId);
            if (index > commitIndex && Log.getTerm(log, index) == term) {
                usefulMatchIndexes |= index << (nodeId * INDEX_BITS);
            }
        }
        int usefulResponders =
                role == Role.CANDIDATE && Log.isQuorum(log, responders) ? Log.getVoters(log) : responders;
        long smallFields = role.ordinal() * 4L + (isInitialized ? 2 : 0) + (hasVoted ? 1 : 0);
        for (int field : new int[] {term, usefulResponders, logFloor, barrierIndex, commitIndex}) {
            smallFields = smallFields << Byte.SIZE | field;
        }
        long withLogs = State.mixValue(fingerprint, (long) log << Integer.SIZE | committedMembership);
        return State.mixValue(withLogs, smallFields << Short.SIZE | usefulMatchIndexes);
    }

    @Override
    public Node clone() {
        try {
            return (Node) super.clone();
        } catch (CloneNotSupportedException exception) {
            throw new AssertionError(exception);
        }
    }
}

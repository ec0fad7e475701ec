import java.util.ArrayList;
import java.util.List;

/** Enumerates the successors of one state under Raft with the restarted-replica rule. */
final class Transitions {
    /** {@code action} is a format whose arguments are the names of the two nodes. */
    record Transition(String action, int nodeId, int peerId, State next) {}

    private static final int LATE_NODE_ID = 2;

    private final Bounds bounds;
    private final Mutant mutant;
    private final State state;
    private final List<Transition> transitions = new ArrayList<>();

    private Transitions(Bounds bounds, Mutant mutant, State state) {
        this.bounds = bounds;
        this.mutant = mutant;
        this.state = state;
    }

    static List<Transition> listTransitions(Bounds bounds, Mutant mutant, State state) {
        var builder = new Transitions(bounds, mutant, state);
        for (int nodeId = 0; nodeId < bounds.nodeCount(); nodeId++) {
            builder.addLocalActions(nodeId, state.nodes[nodeId]);
            for (int peerId = 0; peerId < bounds.nodeCount(); peerId++) {
                if (peerId != nodeId) {
                    builder.addMessages(nodeId, state.nodes[nodeId], peerId);
                }
            }
        }
        return builder.transitions;
    }

    private void addLocalActions(int nodeId, Node node) {
        addRestarts(nodeId, node);
        addEmptyDisk(nodeId, node);
        addCampaign(nodeId, node);
        switch (node.role) {
            case CANDIDATE -> addElection(nodeId, node);
            case LEADER -> {
                addProposals(nodeId, node);
                addCommits(nodeId, node);
            }
            case RECOVERING -> addRecoveryByReports(nodeId, node);
            case FOLLOWER -> {}
        }
    }

    private void addMessages(int senderId, Node sender, int receiverId) {
        Node receiver = state.nodes[receiverId];
        if (receiver.role == Node.Role.RECOVERING && !Log.hasNode(receiver.responders, senderId)) {
            addReport(senderId, sender, receiverId);
            if (mutant == Mutant.NO_BOOT_NONCE) {
                addReport(senderId, new Node(), receiverId);
            }
        }
        addEntryCopy(senderId, sender, receiverId, receiver);
        if (sender.term < receiver.term) {
            return;
        }
        if (sender.role == Node.Role.CANDIDATE && Log.hasNode(Log.getVoters(sender.log), receiverId)) {
            addVote(senderId, sender, receiverId);
        } else if (sender.role == Node.Role.LEADER) {
            for (int length = 0; length <= Log.getLength(sender.log); length++) {
                addAppend(senderId, sender, receiverId, length);
            }
            if (sender.term == receiver.term) {
                addCommitNotice(senderId, sender, receiverId, receiver);
                addAdmission(senderId, sender, receiverId, receiver);
            }
        }
    }

    /** A voter whose log is below its floor extends it from that of a replica that cannot lead. */
    private void addEntryCopy(int senderId, Node sender, int receiverId, Node receiver) {
        int extendedLog = Log.getPrefix(sender.log, Log.getLength(receiver.log) + 1);
        if (receiver.role == Node.Role.FOLLOWER
                && sender.term == receiver.term
                && !sender.isElectable(senderId, mutant)
                && !receiver.acceptsLog(receiver.log)
                && extendedLog != receiver.log
                && Log.startsWith(extendedLog, receiver.log)
                && Log.hasNode(Log.getVoters(extendedLog), receiverId)) {
            addTransition("%s sends a copy of an entry to %s", senderId, receiverId)
                    .editNode(receiverId)
                    .log = extendedLog;
        }
    }

    private void addCampaign(int nodeId, Node node) {
        boolean isLogComplete = node.acceptsLog(node.log) && Log.startsWith(node.log, node.committedMembership);
        if (!node.isElectable(nodeId, mutant) || !isLogComplete) {
            return;
        }
        // The wall clock may make a candidate skip any number of terms.
        for (int term = node.term + 1; term <= bounds.maxTerm(); term++) {
            Node candidate = addTransition("%s campaigns", nodeId, nodeId).editNode(nodeId);
            candidate.observeTerm(term);
            candidate.role = Node.Role.CANDIDATE;
            candidate.hasVoted = true;
            candidate.responders = 1 << nodeId;
        }
    }

    private void addVote(int candidateId, Node candidate, int voterId) {
        State next = addTransition("%s requests the vote of %s", candidateId, voterId);
        Node voter = next.editNode(voterId);
        voter.observeTerm(candidate.term);
        if (!voter.hasVoted && voter.acceptsLog(candidate.log)) {
            voter.hasVoted = true;
            next.editNode(candidateId).responders |= 1 << voterId & Log.getVoters(candidate.log);
        }
    }

    private void addElection(int nodeId, Node candidate) {
        if (!Log.isQuorum(candidate.log, candidate.responders)) {
            return;
        }
        State next = addTransition("%s becomes leader", nodeId, nodeId);
        Node leader = next.editNode(nodeId);
        leader.role = Node.Role.LEADER;
        leader.responders = 0;
        next.electedTerms |= 1 << leader.term;
        if (next.electedTerms == state.electedTerms) {
            next.violatedInvariant = "ElectionSafety";
        } else if (leader.term > state.commitTerm && !Log.startsWith(leader.log, state.committedLog)) {
            next.violatedInvariant = "LeaderCompleteness";
        }
    }

    private void addProposals(int nodeId, Node leader) {
        if (Log.getLength(leader.log) == bounds.maxLogLength()) {
            return;
        }
        addProposal("%s appends a command", nodeId, nodeId, Log.COMMAND);
        if (Log.getTerm(leader.log, leader.commitIndex) != leader.term
                || leader.committedMembership != Log.trimToMembership(leader.log)) {
            return;
        }
        if (Log.getMembers(leader.log, bounds.nodeCount()) != Log.getVoters(leader.log)) {
            addProposal("%s appends the promotion of %s", nodeId, Log.LEARNER_ID, bounds.promotionKind());
        } else if (Integer.bitCount(Log.getVoters(leader.log)) > 3) {
            for (int removedId = 0; removedId < bounds.nodeCount(); removedId++) {
                boolean isTieBreaker = Log.hasNode(Log.getTieBreakers(leader.log), removedId);
                if (removedId != nodeId && (!isTieBreaker || mutant == Mutant.REMOVE_TIE_BREAKER)) {
                    addProposal("%s appends the removal of %s", nodeId, removedId, Log.REMOVE_NODE + removedId);
                }
            }
        }
    }

    private void addProposal(String action, int nodeId, int subjectId, int kind) {
        Node leader = addTransition(action, nodeId, subjectId).editNode(nodeId);
        leader.log = Log.appendEntry(leader.log, leader.term, kind);
    }

    private void addAppend(int leaderId, Node leader, int followerId, int length) {
        State next = addTransition("%s replicates to %s", leaderId, followerId);
        Node follower = next.editNode(followerId);
        follower.observeTerm(leader.term);
        if (follower.role == Node.Role.CANDIDATE) {
            follower.role = Node.Role.FOLLOWER;
            follower.responders = 0;
        }
        if (!Log.startsWith(follower.log, Log.getPrefix(leader.log, length))) {
            follower.log = Log.getPrefix(leader.log, length);
        }
        boolean isRecovering = follower.role == Node.Role.RECOVERING;
        if (isRecovering && follower.barrierIndex == 0 && Log.getLength(leader.log) < bounds.maxLogLength()) {
            follower.barrierIndex = Log.getLength(leader.log) + 1;
        }
        boolean isCounted = !isRecovering || mutant == Mutant.COUNT_RECOVERING_REPLICA;
        next.editNode(leaderId)
                .setMatchIndex(followerId, isCounted ? Math.max(length, leader.getMatchIndex(followerId)) : 0);
    }

    private void addCommits(int leaderId, Node leader) {
        for (int index = leader.commitIndex + 1; index <= Log.getLength(leader.log); index++) {
            int holders = 1 << leaderId;
            for (int nodeId = 0; nodeId < bounds.nodeCount(); nodeId++) {
                holders |= leader.getMatchIndex(nodeId) >= index ? 1 << nodeId : 0;
            }
            if (Log.getTerm(leader.log, index) == leader.term && Log.isQuorum(leader.log, holders)) {
                addCommit(leaderId, index);
            }
        }
    }

    private void addCommit(int leaderId, int index) {
        State next = addTransition("%s commits", leaderId, leaderId);
        Node leader = next.editNode(leaderId);
        int committedLog = Log.getPrefix(leader.log, index);
        leader.commitIndex = index;
        leader.observeCommitted(committedLog);
        if (Log.startsWith(state.committedLog, committedLog)) {
            return;
        }
        next.committedLog = committedLog;
        next.commitTerm = leader.term;
        if (!Log.startsWith(committedLog, state.committedLog)) {
            next.violatedInvariant = "StateMachineSafety";
        }
        for (Node node : state.nodes) {
            if (node.role == Node.Role.LEADER && node.term > leader.term && !Log.startsWith(node.log, committedLog)) {
                next.violatedInvariant = "LeaderCompleteness";
            }
        }
    }

    private void addCommitNotice(int leaderId, Node leader, int followerId, Node follower) {
        for (int index = 1; index <= Log.getLength(leader.committedMembership); index++) {
            int committedLog = Log.getPrefix(leader.committedMembership, index);
            if (committedLog > follower.committedMembership && Log.startsWith(follower.log, committedLog)) {
                addTransition("%s sends its commit index to %s", leaderId, followerId)
                        .editNode(followerId)
                        .observeCommitted(committedLog);
            }
        }
    }

    /** Other nodes keep this node's votes and acknowledgements, as if those replies were delayed past the restart. */
    private void addRestarts(int nodeId, Node node) {
        boolean mayRestoreDisk = bounds.maxEmptyDiskCount() == 0 && state.diskFaultCount == 0;
        for (int length = 0; length <= Log.getLength(node.log); length++) {
            int log = Log.getPrefix(node.log, length);
            boolean isUnsyncedTail = node.role == Node.Role.LEADER
                    && length >= node.commitIndex
                    && Log.getTerm(node.log, length + 1) == node.term;
            if (state.restartCount < bounds.maxRestartCount() && (log == node.log || isUnsyncedTail)) {
                addBoot("%s restarts", nodeId, node.term, log, node.committedMembership).restartCount++;
            }
            for (int term = Log.getTerm(log, length); term <= node.term && mayRestoreDisk; term++) {
                for (int index = 0; index <= Math.min(length, Log.getLength(node.committedMembership)); index++) {
                    int committedLog = Log.getPrefix(node.committedMembership, index);
                    addBoot("%s restarts with an old disk", nodeId, term, log, committedLog).diskFaultCount++;
                }
            }
        }
    }

    private void addEmptyDisk(int nodeId, Node node) {
        // A member that is late for the first boot is empty too. It has forgotten nothing, so that is not a fault.
        // With four nodes, this would exceed 100 million states.
        boolean isLate = bounds.nodeCount() == 3
                && nodeId == LATE_NODE_ID
                && node.role == Node.Role.FOLLOWER
                && state.nodes[0].log == 0
                && node.term == 1
                && node.log == 0;
        if (isLate || state.diskFaultCount < bounds.maxEmptyDiskCount()) {
            State next = addBoot("%s starts with an empty disk", nodeId, 1, 0, 0);
            next.nodes[nodeId].isInitialized = false;
            next.diskFaultCount += isLate ? 0 : 1;
        }
    }

    private State addBoot(String action, int nodeId, int term, int log, int committedLog) {
        State next = addTransition(action, nodeId, nodeId);
        var node = new Node();
        node.role = mutant == Mutant.TRUST_DISK ? Node.Role.FOLLOWER : Node.Role.RECOVERING;
        node.isInitialized = state.nodes[nodeId].isInitialized || mutant == Mutant.VOLATILE_EMPTY_FLAG;
        node.term = term;
        node.log = log;
        node.observeCommitted(committedLog);
        next.nodes[nodeId] = node;
        return next;
    }

    private void addReport(int senderId, Node sender, int receiverId) {
        Node receiver = addTransition("%s reports to %s", senderId, receiverId).editNode(receiverId);
        receiver.observeTerm(sender.term);
        receiver.observeCommitted(sender.committedMembership);
        receiver.responders |= 1 << senderId;
        boolean canCampaign = sender.isInitialized && sender.isElectable(senderId, mutant);
        if (canCampaign && sender.log != 0 && mutant != Mutant.NO_LOG_FLOOR) {
            receiver.logFloor = Math.max(receiver.logFloor, Log.getLastPosition(sender.log));
        }
    }

    private void addRecoveryByReports(int nodeId, Node node) {
        boolean mayUseReports = node.isInitialized
                || mutant == Mutant.EMPTY_DISK_RECOVERS_BY_REPORTS
                || (mutant == Mutant.EMPTY_LOGS_MEAN_FIRST_BOOT && node.log == 0 && node.logFloor == 0);
        if (!mayUseReports) {
            return;
        }
        int reporters = node.responders | 1 << nodeId;
        // The member set only shrinks here, so the committed membership includes the members of all later ones.
        int required = switch (mutant) {
            case SKIP_LEARNERS -> Log.getVoters(node.committedMembership) | findReportedVoters(reporters);
            case SKIP_UNCOMMITTED_REMOVAL -> Log.getMembers(node.getMembershipLog(), bounds.nodeCount());
            default -> Log.getMembers(node.committedMembership, bounds.nodeCount());
        };
        if (mutant == Mutant.MAJORITY_OF_REPORTS ? Log.isQuorum(node.log, reporters) : (required & ~reporters) == 0) {
            endReadmission(
                    addTransition("%s recovers by reports", nodeId, nodeId).editNode(nodeId), node.logFloor);
        }
    }

    private int findReportedVoters(int reporters) {
        int voters = 0;
        for (int nodeId = 0; nodeId < bounds.nodeCount(); nodeId++) {
            voters |= Log.hasNode(reporters, nodeId) ? Log.getVoters(state.nodes[nodeId].log) : 0;
        }
        return voters;
    }

    private void addAdmission(int leaderId, Node leader, int followerId, Node follower) {
        int barrierIndex = follower.barrierIndex;
        boolean isConfirmed = leader.commitIndex >= barrierIndex || mutant == Mutant.ADMIT_WITHOUT_QUORUM;
        if (barrierIndex != 0 && isConfirmed && Log.startsWith(follower.log, Log.getPrefix(leader.log, barrierIndex))) {
            endReadmission(addTransition("%s admits %s", leaderId, followerId).editNode(followerId), 0);
        }
    }

    private void endReadmission(Node node, int logFloor) {
        node.role = Node.Role.FOLLOWER;
        node.hasVoted = mutant != Mutant.NO_TERM_FLOOR;
        node.isInitialized = true;
        node.logFloor = logFloor;
        node.responders = 0;
        node.barrierIndex = 0;
    }

    private State addTransition(String action, int nodeId, int peerId) {
        var next = new State(state);
        transitions.add(new Transition(action, nodeId, peerId, next));
        return next;
    }
}

/** The nodes, and the history variables that the invariants need. */
final class State {
    final Node[] nodes;
    int committedLog;

    /** The lowest term in which all of {@code committedLog} was committed. */
    int commitTerm = 1;

    /** A bit mask of the terms that have had a leader. */
    int electedTerms = 1 << 1;

    int restartCount;
    int diskFaultCount;
    String violatedInvariant;

    /** Creates the initial state, in which node 0 leads term 1. */
    State(int nodeCount) {
        nodes = new Node[nodeCount];
        for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
            nodes[nodeId] = new Node();
        }
        nodes[0].role = Node.Role.LEADER;
    }

    State(State previous) {
        nodes = previous.nodes.clone();
        committedLog = previous.committedLog;
        commitTerm = previous.commitTerm;
        electedTerms = previous.electedTerms;
        restartCount = previous.restartCount;
        diskFaultCount = previous.diskFaultCount;
    }

    Node editNode(int nodeId) {
        nodes[nodeId] = nodes[nodeId].clone();
        return nodes[nodeId];
    }

    long computeFingerprint() {
        long history = committedLog;
        for (int field : new int[] {commitTerm, electedTerms, restartCount, diskFaultCount}) {
            history = history << Byte.SIZE | field;
        }
        long fingerprint = mixValue(0, history);
        for (Node node : nodes) {
            fingerprint = node.extendFingerprint(fingerprint);
        }
        return fingerprint;
    }

    /** Applies the SplitMix64 finalizer. */
    static long mixValue(long fingerprint, long value) {
        long hash = fingerprint + value + 0x9E3779B97F4A7C15L;
        hash = (hash ^ hash >>> 30) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
        return hash ^ hash >>> 31;
    }
}

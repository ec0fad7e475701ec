/**
 * Operations on a log packed into an int, six bits per entry: the term, then the kind. Index 0 is an implicit committed
 * entry of term 1. Node sets are bit masks.
 */
final class Log {
    static final int COMMAND = 0;
    static final int PROMOTE_LEARNER = 1;

    /** The kind {@code REMOVE_NODE + n} removes node n. */
    static final int REMOVE_NODE = 2;

    /** Promotions that make the other two initial voters the tie-breakers. Node 0 is the first leader. */
    static final int REPLACE_NODE_0 = 6;

    static final int REPLACE_NODE_2 = 7;

    static final int LEARNER_ID = 3;
    private static final int INITIAL_VOTERS = 0b0111;
    private static final int FIELD_BITS = 3;
    private static final int FIELD_MASK = 7;
    private static final int ENTRY_BITS = 2 * FIELD_BITS;

    private Log() {}

    static int getLength(int log) {
        return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(log), ENTRY_BITS);
    }

    static int getPrefix(int log, int length) {
        return log & ((1 << (length * ENTRY_BITS)) - 1);
    }

    static boolean startsWith(int log, int prefix) {
        return getPrefix(log, getLength(prefix)) == prefix;
    }

    static int appendEntry(int log, int term, int kind) {
        return log | (term << FIELD_BITS | kind) << (getLength(log) * ENTRY_BITS);
    }

    static int getTerm(int log, int index) {
        return index == 0 ? 1 : log >> ((index - 1) * ENTRY_BITS + FIELD_BITS) & FIELD_MASK;
    }

    /** Returns a number that orders logs by (last term, length). */
    static int getLastPosition(int log) {
        return getTerm(log, getLength(log)) << FIELD_BITS | getLength(log);
    }

    /** Returns the prefix that ends with the last membership entry. */
    static int trimToMembership(int log) {
        int length = getLength(log);
        while (length > 0 && getKind(log, length) == COMMAND) {
            length--;
        }
        return getPrefix(log, length);
    }

    static int getVoters(int log) {
        return applyChanges(log, INITIAL_VOTERS);
    }

    static int getMembers(int log, int nodeCount) {
        return applyChanges(log, (1 << nodeCount) - 1);
    }

    static boolean hasNode(int nodeSet, int nodeId) {
        return (nodeSet >> nodeId & 1) != 0;
    }

    static boolean isQuorum(int log, int nodeSet) {
        int tieBreakers = getTieBreakers(log);
        return 2 * Integer.bitCount(nodeSet & getVoters(log)) > Integer.bitCount(getVoters(log))
                || (tieBreakers != 0 && (nodeSet & tieBreakers) == tieBreakers);
    }

    static int getTieBreakers(int log) {
        int length = getLength(trimToMembership(log));
        return switch (length == 0 ? COMMAND : getKind(log, length)) {
            case REPLACE_NODE_0 -> 0b110;
            case REPLACE_NODE_2 -> 0b011;
            default -> 0;
        };
    }

    private static int getKind(int log, int index) {
        return log >> ((index - 1) * ENTRY_BITS) & FIELD_MASK;
    }

    private static int applyChanges(int log, int initialNodeSet) {
        int nodeSet = initialNodeSet;
        for (int index = 1; index <= getLength(log); index++) {
            int kind = getKind(log, index);
            if (kind == PROMOTE_LEARNER || kind >= REPLACE_NODE_0) {
                nodeSet |= 1 << LEARNER_ID;
            } else if (kind >= REMOVE_NODE) {
                nodeSet &= ~(1 << (kind - REMOVE_NODE));
            }
        }
        return nodeSet;
    }
}

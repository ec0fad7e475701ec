package io.twinsite.raft;

/**
 * One entry of a group's log.
 *
 * @param type one of this class's constants; fits in a byte and is opaque to the log store
 */
public record LogEntry(long term, int type, byte[] payload) {
    /** A state machine's proposal. */
    public static final int COMMAND = 0;

    /** An empty entry whose commit proves that its leader had a quorum. */
    public static final int BARRIER = 1;

    /** An encoded {@link Membership}, which takes effect when it is appended. */
    public static final int MEMBERSHIP = 2;
}

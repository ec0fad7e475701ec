package io.twinsite.raft;

import java.util.Arrays;

/**
 * One entry of a group's log.
 *
 * @param type one of this class's constants; fits in a byte and is opaque to the log store
 * @param buffer starts with the payload of {@code length} bytes. A longer one is reused after the entry leaves the cache
 */
public record LogEntry(long term, int type, byte[] buffer, int length) {
    /** A state machine's proposal. */
    public static final int COMMAND = 0;

    /** An empty entry whose commit proves that its leader had a quorum. */
    public static final int BARRIER = 1;

    /** An encoded {@link Membership}, which takes effect when it is appended. */
    public static final int MEMBERSHIP = 2;

    public LogEntry(long term, int type, byte[] payload) {
        this(term, type, payload, payload.length);
    }

    /** Returns the payload in an array that stays valid, which may take a copy. */
    public byte[] payload() {
        return buffer.length == length ? buffer : Arrays.copyOf(buffer, length);
    }
}

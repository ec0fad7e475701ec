package io.twinsite.partition.recovery;

import io.twinsite.partition.state.HeaderField;

/** The values of {@link HeaderField#MERGE_SEND_STEP} and {@link HeaderField#MERGE_RECEIVE_STEP}. */
final class MergeStep {
    static final long DONE = 0;
    /** Waits for the other side: to send, for its request or its begin; to receive, for its begin. */
    static final long WAITING = 1;
    /** Documents are flowing in this direction. */
    static final long TRANSFERRING = 2;
    /** The queues must drain: to send, before the scan starts; to receive, before the end is confirmed. */
    static final long DRAINING = 3;
    /** Sending only: waits for the other side to confirm the end. */
    static final long SENT = 4;

    private MergeStep() {}
}

package io.twinsite.partition.state;

/** The progress of one direction of a full-state merge. The order is part of the disk format. */
public enum MergeStep {
    DONE,
    /** Waits for the other side: to send, for its request or its begin; to receive, for its begin. */
    WAITING,
    /** Documents are flowing in this direction. */
    TRANSFERRING,
    /** The queues must drain: to send, before the scan starts; to receive, before the end is confirmed. */
    DRAINING,
    /** Sending only: waits for the other side to confirm the end. */
    SENT
}

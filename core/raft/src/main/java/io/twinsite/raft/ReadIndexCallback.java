package io.twinsite.raft;

/** Receives the outcome of {@link ReplicatedLog#requestReadIndex}, exactly once and in request order. */
@FunctionalInterface
public interface ReadIndexCallback {
    /** {@code isConfirmed} is false if leadership ended first; that call follows {@code onLeadershipLost}. */
    void onReadIndex(boolean isConfirmed);
}

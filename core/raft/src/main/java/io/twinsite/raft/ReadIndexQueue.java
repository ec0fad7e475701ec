package io.twinsite.raft;

import java.util.ArrayDeque;

/** Holds a leader's read-index requests. The requests since the last round form the next, and rounds may overlap. */
final class ReadIndexQueue {
    private record Request(long round, long readIndex, ReadIndexCallback callback) {}

    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private long startedRound;

    boolean isEmpty() {
        return requests.isEmpty();
    }

    void addRequest(long readIndex, ReadIndexCallback callback) {
        requests.add(new Request(startedRound + 1, readIndex, callback));
    }

    boolean needsRound() {
        return !requests.isEmpty() && requests.getLast().round() > startedRound;
    }

    long getStartedRound() {
        return startedRound;
    }

    long startRound() {
        return ++startedRound;
    }

    /** Confirms nothing on a damaged replica, whose state may be half updated. */
    void completeRequests(long confirmedRound, Replica replica) {
        while (!requests.isEmpty()
                && !replica.isDamaged()
                && requests.getFirst().round() <= confirmedRound
                && requests.getFirst().readIndex() <= replica.getAppliedIndex()) {
            try {
                requests.removeFirst().callback().onReadIndex(true);
            } catch (RuntimeException failure) {
                replica.confineFailure(failure);
            }
        }
    }

    void failRequests() {
        while (!requests.isEmpty()) {
            requests.removeFirst().callback().onReadIndex(false);
        }
    }
}

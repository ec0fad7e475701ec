package io.twinsite.replicator.receiver;

import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
import io.twinsite.replicator.api.TargetStore;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.wire.Message;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Fetches the bodies of one partition's elided losers, one request at a time, each after the commit of the last (rule 9). */
final class BodyFetcher {
    private static final int MAX_REQUEST_COUNT = 1024;

    /** The size that a request aims at, by the mean size of the last one's bodies. */
    private static final long TARGET_REQUEST_BYTES = 4 << 20;

    private static final long EMPTY_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** Gives stored bodies time to commit before a scan from the start would list them again. */
    private static final long RESCAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int partition;
    private final TargetStore target;
    private final Link link;
    private final ArrayDeque<Long> requestedSequences = new ArrayDeque<>();
    private int requestCount = 1;
    private long receivedCount;
    private long receivedBytes;
    private boolean isAwaitingCommit;
    private long cursorSequence;
    private long rescanNanos;
    private long nextScanNanos;

    BodyFetcher(int partition, TargetStore target, Link link) {
        this.partition = partition;
        this.target = target;
        this.link = link;
    }

    void requestBodies(long nowNanos) {
        if (!requestedSequences.isEmpty() || isAwaitingCommit || nowNanos < nextScanNanos) {
            return;
        }
        List<Long> sequences = target.listMissingBodies(cursorSequence, MAX_REQUEST_COUNT);
        if (sequences == null) {
            return;
        }
        if (!sequences.isEmpty()) {
            List<Long> request = sequences.subList(0, Math.min(requestCount, sequences.size()));
            requestedSequences.addAll(request);
            cursorSequence = request.getLast();
            receivedCount = 0;
            receivedBytes = 0;
            link.addMessage(new Message.BodyRequest(partition, request));
            return;
        }
        nextScanNanos = nowNanos + EMPTY_SCAN_INTERVAL_NANOS;
        if (nowNanos >= rescanNanos) {
            // A deferred write can lose after the cursor has passed its sequence.
            cursorSequence = 0;
        }
    }

    void storeBodies(Message.Bodies bodies, long nowNanos) {
        var originals = new ArrayDeque<Mutation>(bodies.mutations());
        while (!requestedSequences.isEmpty() && requestedSequences.getFirst() <= bodies.throughSequence()) {
            long sequence = requestedSequences.removeFirst();
            boolean found = !originals.isEmpty() && originals.getFirst().sequence() == sequence;
            target.storeMissingBody(sequence, found ? originals.removeFirst() : null);
        }
        rescanNanos = nowNanos + RESCAN_DELAY_NANOS;
        receivedCount += bodies.mutations().size();
        receivedBytes += MutationRanges.sumSizeBytes(bodies.mutations());
        if (requestedSequences.isEmpty()) {
            requestCount = receivedBytes == 0
                    ? MAX_REQUEST_COUNT
                    : Math.clamp(TARGET_REQUEST_BYTES * receivedCount / receivedBytes, 1, MAX_REQUEST_COUNT);
            isAwaitingCommit = true;
            target.runAfterCommit(() -> isAwaitingCommit = false);
        }
    }
}

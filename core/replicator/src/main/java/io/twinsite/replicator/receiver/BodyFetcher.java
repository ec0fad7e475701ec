package io.twinsite.replicator.receiver;

import io.twinsite.model.Mutation;
import io.twinsite.replicator.api.TargetStore;
import io.twinsite.replicator.link.Link;
import io.twinsite.replicator.wire.Message;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Fetches the bodies of one partition's elided losers, one request at a time (rule 9). */
final class BodyFetcher {
    private static final int MAX_REQUEST_COUNT = 1024;
    private static final long EMPTY_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** Gives stored bodies time to commit before a scan from the start would list them again. */
    private static final long RESCAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int partition;
    private final TargetStore target;
    private final Link link;
    private final ArrayDeque<Long> requestedSequences = new ArrayDeque<>();
    private long cursorSequence;
    private long rescanNanos;
    private long nextScanNanos;

    BodyFetcher(int partition, TargetStore target, Link link) {
        this.partition = partition;
        this.target = target;
        this.link = link;
    }

    void requestBodies(long nowNanos) {
        if (!requestedSequences.isEmpty() || nowNanos < nextScanNanos) {
            return;
        }
        List<Long> sequences = target.listMissingBodies(cursorSequence, MAX_REQUEST_COUNT);
        if (sequences == null) {
            return;
        }
        if (!sequences.isEmpty()) {
            requestedSequences.addAll(sequences);
            cursorSequence = sequences.getLast();
            link.addMessage(new Message.BodyRequest(partition, sequences));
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
        requestBodies(nowNanos);
    }
}

package io.twinsite.bench.load;

import io.twinsite.bench.history.Operation;
import io.twinsite.bench.workload.KeySelector;
import io.twinsite.model.Site;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The operations that one worker sends to one site. */
final class SiteLoad {
    /** Lets the event loop read responses while the generator is behind its schedule. */
    private static final int MAX_WRITES_PER_TICK = 2_048;

    private final Load load;
    private final Worker worker;
    private final Site site;
    private final LoadShape shape;
    private final LoadMetrics metrics;
    private final @Nullable Warehouse warehouse;
    private final SplittableRandom random;
    private final KeySelector keySelector;
    private final LagSampler lagSampler;
    private final int maxInFlightCount;
    private long scheduledCount;
    private int inFlightCount;
    private int readsInFlightCount;

    SiteLoad(Load load, Worker worker, Site site, LoadMetrics metrics, @Nullable Warehouse warehouse) {
        this.load = load;
        this.worker = worker;
        this.site = site;
        this.shape = load.getShape();
        this.metrics = metrics;
        this.warehouse = warehouse;
        this.random = worker.splitRandom();
        this.keySelector = new KeySelector(
                worker.getKeys(), shape.mix, site, shape.ratePerSite, worker.getShare(), random.split());
        this.lagSampler = new LagSampler(worker, metrics, shape.ratePerSite, site == shape.distantSite);
        this.maxInFlightCount =
                Math.ceilDiv(load.getMaxInFlightPerSite(), worker.getShare().count());
    }

    /** Sends the writes that are due, and returns false once the schedule has ended. */
    boolean sendDueWrites(long nowNanos) {
        for (int sentCount = 0; sentCount < MAX_WRITES_PER_TICK; sentCount++) {
            long scheduledNanos = shape.isClosedLoop() ? nowNanos : computeNextSendTime();
            if (scheduledNanos >= load.getEndNanos()) {
                lagSampler.stop();
                return false;
            }
            if (scheduledNanos > nowNanos || (shape.isClosedLoop() && inFlightCount == maxInFlightCount)) {
                break;
            }
            scheduledCount++;
            if (inFlightCount == maxInFlightCount) {
                metrics.countUnsentWrite(scheduledNanos);
            } else {
                sendOperations(scheduledNanos);
            }
        }
        return true;
    }

    boolean isIdle() {
        return inFlightCount == 0 && readsInFlightCount == 0 && lagSampler.isIdle();
    }

    private long computeNextSendTime() {
        long writeIndex =
                scheduledCount * worker.getShare().count() + worker.getShare().index();
        return load.getStartNanos() + shape.computeSendOffsetNanos(writeIndex);
    }

    private void sendOperations(long scheduledNanos) {
        if (warehouse == null || !warehouse.trySendWrite(site)) {
            sendWrite(scheduledNanos);
        }
        if (random.nextDouble() < shape.mix.getExtraReadsPerWrite()) {
            readsInFlightCount++;
            worker.readDocument(site, keySelector.selectReadKey(), read -> {
                readsInFlightCount--;
                measureOperation(scheduledNanos, read, 0);
            });
        }
    }

    private void sendWrite(long scheduledNanos) {
        inFlightCount++;
        int keyIndex = keySelector.selectWriteKey();
        switch (shape.mix.sampleWriteType(random)) {
            case REPLACE -> worker.readDocument(site, keyIndex, read -> continueUpdate(scheduledNanos, read));
            case DELETE -> worker.deleteDocument(site, keyIndex, write -> finishWrite(scheduledNanos, write, 0));
            default -> worker.upsertDocument(site, keyIndex, write -> finishWrite(scheduledNanos, write, 0));
        }
    }

    /** Sends the second half of a conditional update, or recreates a deleted document. */
    private void continueUpdate(long scheduledNanos, Operation read) {
        measureOperation(scheduledNanos, read, 0);
        Consumer<Operation> callback = write -> finishWrite(scheduledNanos, write, read.endNanos() - scheduledNanos);
        if (!read.isSuccessful()) {
            inFlightCount--;
        } else if (read.bodyId() == Operation.NO_BODY) {
            worker.upsertDocument(site, read.keyIndex(), callback);
        } else {
            worker.replaceDocument(read, callback);
        }
    }

    private void finishWrite(long scheduledNanos, Operation write, long precedingReadNanos) {
        inFlightCount--;
        measureOperation(scheduledNanos, write, precedingReadNanos);
        if (write.isSuccessful() && shape.measuresLag && site.getPeer() != shape.distantSite) {
            lagSampler.offerWrite(scheduledNanos, write);
        }
        if (shape.isClosedLoop()) {
            sendDueWrites(write.endNanos());
        }
    }

    private void measureOperation(long scheduledNanos, Operation operation, long precedingReadNanos) {
        metrics.countOutcome(scheduledNanos, operation);
        metrics.recordLatency(scheduledNanos, operation, operation.endNanos() - scheduledNanos - precedingReadNanos);
    }
}

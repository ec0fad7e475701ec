package io.twinsite.server.verify;

import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.protocol.config.Validation;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.verify.SnapshotAccess.SnapshotDigest;
import io.twinsite.server.verify.SnapshotAccess.SnapshotQuery;
import io.twinsite.storage.RecordScan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's scans for {@link SnapshotAccess}. Its threads read one batch of each scan in turn, so the scans share their
 * disk reads. No caller's thread reads, because an interrupt would close a segment's file.
 */
final class SnapshotScanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotScanner.class);
    private static final int BATCH_BYTES = 256 << 10;
    private static final Duration MAX_CALL_DURATION = Duration.ofSeconds(1);

    /** An open scan delays the deletion of files, so it ends soon after its coordinator. */
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

    private final LocalReplicas replicas;
    private final ScheduledThreadPoolExecutor threads;

    /** A scan is absent while a call uses it. */
    private final Map<Long, IdleScan> idleScans = new ConcurrentHashMap<>();

    private record Scan(RecordScan records, RecordDigester digester) implements AutoCloseable {
        @Override
        public void close() {
            records.close();
            digester.close();
        }
    }

    private record IdleScan(Scan scan, Deadline deadline) {}

    SnapshotScanner(LocalReplicas replicas, int threadCount) {
        this.replicas = replicas;
        this.threads = new ScheduledThreadPoolExecutor(
                threadCount, Thread.ofPlatform().name("verify-", 0).daemon().factory());
        threads.setKeepAliveTime(IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        threads.allowCoreThreadTimeOut(true);
    }

    SnapshotDigest digestSnapshot(SnapshotQuery query) {
        Scan scan = query.isFirstCall() ? openScan(query) : takeIdleScan(query.scanId());
        RecordDigester digester = scan.digester();
        long totalKeyCount = scan.records().getDocumentCount();
        var isPaused = new CompletableFuture<Boolean>();
        long endKeyCount = digester.getKeyCount() + query.maxKeyCount();
        threads.execute(() -> readBatch(scan, endKeyCount, Deadline.fromNow(MAX_CALL_DURATION), isPaused));
        try {
            if (Blocking.awaitResult(isPaused)) {
                keepIdleScan(query.scanId(), scan);
                return new SnapshotDigest(digester.getKeyCount(), totalKeyCount, null, null);
            }
        } catch (RuntimeException failure) {
            scan.close();
            LOGGER.info("A scan of verify failed: partition={}, cause={}", query.partition(), failure.toString());
            throw new RpcException(
                    "the scan failed: partition=%d, cause=%s".formatted(query.partition(), failure), true);
        }
        scan.close();
        return new SnapshotDigest(
                digester.getKeyCount(), totalKeyCount, digester.getStoredDigests(), digester.getDecodedDigests());
    }

    private Scan openScan(SnapshotQuery query) {
        Validation.requireInRange("bucket_bits", query.bucketBits(), 0, SnapshotAccess.MAX_BUCKET_BITS);
        return replicas.queryReplica(query.partition(), queries -> {
            // This read comes first, because it may have to be repeated.
            List<BodyDictionary> dictionaries = queries.loadDictionaries();
            RecordScan records = queries.openRecordScan();
            if (records == null) {
                throw new RpcException("the replica is empty or importing: partition=" + query.partition(), false);
            }
            return new Scan(
                    records,
                    new RecordDigester(
                            query.bucketBits(), query.cutoffMillis(), query.decodesBodies() ? dictionaries : null));
        });
    }

    private void readBatch(Scan scan, long endKeyCount, Deadline deadline, CompletableFuture<Boolean> isPaused) {
        try {
            if (scan.records().hasNextBatch()) {
                scan.records().readBatch(BATCH_BYTES, scan.digester()::addRecord);
            }
            boolean hasNextBatch = scan.records().hasNextBatch();
            if (hasNextBatch && scan.digester().getKeyCount() < endKeyCount && !deadline.hasExpired()) {
                threads.execute(() -> readBatch(scan, endKeyCount, deadline, isPaused));
            } else {
                isPaused.complete(hasNextBatch);
            }
        } catch (RuntimeException | Error failure) {
            isPaused.completeExceptionally(failure);
        }
    }

    private Scan takeIdleScan(long scanId) {
        IdleScan idle = idleScans.remove(scanId);
        if (idle == null) {
            throw new RpcException("the scan has expired, or its node has restarted: scan_id=" + scanId, false);
        }
        return idle.scan();
    }

    private void keepIdleScan(long scanId, Scan scan) {
        idleScans.put(scanId, new IdleScan(scan, Deadline.fromNow(IDLE_TIMEOUT)));
        var _ = threads.schedule(
                () -> closeIfExpired(scanId), IDLE_TIMEOUT.plusSeconds(1).toNanos(), TimeUnit.NANOSECONDS);
    }

    private void closeIfExpired(long scanId) {
        IdleScan idle = idleScans.get(scanId);
        if (idle != null && idle.deadline().hasExpired() && idleScans.remove(scanId, idle)) {
            idle.scan().close();
        }
    }
}

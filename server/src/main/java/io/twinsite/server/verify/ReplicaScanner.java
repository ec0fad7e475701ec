package io.twinsite.server.verify;

import io.twinsite.model.Key;
import io.twinsite.partition.api.LockStatus;
import io.twinsite.partition.api.PartitionStatus;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.verify.ReplicaAccess.KeyQuery;
import io.twinsite.server.verify.ReplicaAccess.KeySample;
import io.twinsite.server.verify.ReplicaAccess.KeySamples;
import io.twinsite.server.verify.ReplicaAccess.RangeDigest;
import io.twinsite.server.verify.ReplicaAccess.RangeQuery;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;

/** Digests this node's replicas. Shard threads read small pages; the calling thread hashes them. */
final class ReplicaScanner {
    private static final int PAGE_KEY_COUNT = 128;

    /** Far below a call's timeout, even if many scans share a slow disk. */
    private static final Duration MAX_SCAN_TIME_PER_CALL = Duration.ofSeconds(5);

    private final LocalReplicas replicas;
    private final PageBudget pageBudget = new PageBudget();

    private record RawSample(ScanPage page, LockStatus lock, PartitionStatus status) {}

    ReplicaScanner(LocalReplicas replicas) {
        this.replicas = replicas;
    }

    // The low bits of the position are independent of both the partition and the range.
    static int getBucket(Key key) {
        return (int) (ScanOrder.getPosition(key) % ReplicaAccess.BUCKET_COUNT);
    }

    RangeDigest digestRange(RangeQuery query) {
        try (var lease = pageBudget.openLease()) {
            return new RangeDigester(query)
                    .digestPages(
                            position -> lease.awaitPage(() -> replicas.queryReplica(
                                    query.partition(),
                                    queries ->
                                            lease.tryReadPage(() -> queries.scanDocuments(position, PAGE_KEY_COUNT)))),
                            Deadline.fromNow(MAX_SCAN_TIME_PER_CALL));
        }
    }

    KeySamples sampleKeys(KeyQuery query) {
        try (var lease = pageBudget.openLease()) {
            return new KeySamples(query.keys().stream()
                    .map(key -> sampleKey(query, key, lease))
                    .toList());
        }
    }

    private KeySample sampleKey(KeyQuery query, Key key, PageBudget.Lease lease) {
        RawSample sample = lease.awaitPage(() -> replicas.queryReplica(
                query.partition(),
                queries -> lease.tryReadPage(() -> queries.scanDocuments(ScanOrder.getPosition(key), 1))
                        .map(page -> new RawSample(page, queries.getLockStatus(key), queries.getStatus()))));
        KeyDigest state = sample.page().documents().stream()
                .filter(document -> document.key().equals(key))
                .findFirst()
                .map(document -> KeyDigest.fromDocument(document, query.cutoffMillis()))
                .orElse(null);
        return new KeySample(
                state,
                sample.lock().queuedReplicatedWrites() > 0,
                sample.status().lastSequence(),
                sample.status().checkpoint());
    }
}

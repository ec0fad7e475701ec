package io.twinsite.server.verify;

import io.twinsite.model.Document;
import io.twinsite.partition.api.LostRecord;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.verify.ReplicaAccess.RangeDigest;
import io.twinsite.server.verify.ReplicaAccess.RangeQuery;
import io.twinsite.storage.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Digests one range of one replica. Where a range ends depends only on its documents. It must not depend on the page
 * boundaries, which vary with the page cache, because replicas that end at different positions repeat the scan.
 */
final class RangeDigester {
    static final int MAX_RANGE_KEY_COUNT = 8192;
    private static final long MAX_RANGE_BYTES = 32 << 20;

    private final RangeQuery query;
    private final long[] bucketDigests = new long[ReplicaAccess.BUCKET_COUNT];
    private final List<KeyDigest> listedKeys = new ArrayList<>();
    private final List<LostRecord> lostRecords = new ArrayList<>();
    private int keyCount;
    private long byteCount;

    RangeDigester(RangeQuery query) {
        this.query = query;
    }

    /** Reads at least one page, and none that would start after {@code deadline}. */
    RangeDigest digestPages(LongFunction<ScanPage> pageReader, Deadline deadline) {
        long pageStart = query.start();
        long previousPosition = -1;
        do {
            ScanPage page = pageReader.apply(pageStart);
            for (Document document : page.documents()) {
                long position = ScanOrder.getPosition(document.key());
                if (position >= query.end() || (position != previousPosition && isFull())) {
                    return createDigest(Math.min(position, query.end()), false);
                }
                addDocument(document);
                previousPosition = position;
            }
            page.lostRecords().stream()
                    .filter(lost -> lost.position() < query.end())
                    .forEach(lostRecords::add);
            pageStart = Math.min(page.nextPosition(), query.end());
        } while (pageStart < query.end() && !deadline.hasExpired());
        return createDigest(pageStart, pageStart < query.end());
    }

    private boolean isFull() {
        return query.priorKeyCount() + keyCount >= MAX_RANGE_KEY_COUNT
                || query.priorByteCount() + byteCount >= MAX_RANGE_BYTES;
    }

    private void addDocument(Document document) {
        var keyDigest = KeyDigest.fromDocument(document, query.cutoffMillis());
        int bucket = ReplicaScanner.getBucket(document.key());
        bucketDigests[bucket] += keyDigest.digest();
        if ((query.listedBuckets() & (1L << bucket)) != 0) {
            listedKeys.add(keyDigest);
        }
        keyCount++;
        byteCount += document.content().getSizeBytes();
    }

    private RangeDigest createDigest(long end, boolean suspended) {
        return new RangeDigest(end, keyCount, bucketDigests, listedKeys, byteCount, suspended, lostRecords);
    }
}

package io.twinsite.server.scan;

import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.protocol.scan.ScannedDocument;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.server.gateway.Deadline;
import io.twinsite.server.gateway.DocumentGateway;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.http.ApiException;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Builds one {@link PartitionPage} at the leader. The shard reads short steps; the calling thread encodes them. */
final class PageScanner {
    private static final int DOCUMENTS_PER_STEP = 128;
    private static final int TARGET_PAGE_BYTES = 1 << 20;
    private static final int DOCUMENT_OVERHEAD_BYTES = 128;
    private static final Duration MAX_PAGE_DURATION = Duration.ofSeconds(2);

    private final LocalReplicas replicas;
    private final DocumentGateway gateway;
    private final String cursorPrefix;
    private final Query query;
    private final List<ScannedDocument> documents = new ArrayList<>();
    private final List<Optional<Key>> lostDocuments = new ArrayList<>();
    private long digest;
    private long pageBytes;
    private int scannedCount;

    /**
     * The parameters of one page.
     *
     * @param barrierKey any key of {@code partition}
     * @param cursorPrefix identifies the cluster, site and partition that issued {@code cursor}
     * @param limit the number of scanned documents after which the page ends
     */
    record Query(
            int partition,
            Key barrierKey,
            String cursorPrefix,
            ChangeCursor cursor,
            @Nullable KeyPrefix keyPrefix,
            int limit) {}

    /** {@code page} is null if the cursor has expired. */
    record Result(byte @Nullable [] page) {}

    private record Step(ScanPage page, boolean isExpired, boolean hasLostHistory) {}

    PageScanner(LocalReplicas replicas, DocumentGateway gateway, String cursorPrefix, Query query) {
        this.replicas = replicas;
        this.gateway = gateway;
        this.cursorPrefix = cursorPrefix;
        this.query = query;
    }

    Result scanPage() {
        // A linearizable read proves that this replica holds every acknowledged write.
        var _ = gateway.readMetadataLocally(query.barrierKey());
        ChangeCursor cursor = query.cursor();
        boolean isFirstScan = cursor.equals(ChangeCursor.START);
        if (!isFirstScan && !query.cursorPrefix().equals(cursorPrefix)) {
            return new Result(null);
        }
        ChangeCursor endCursor = replicas.queryLeader(query.partition(), PartitionQueries::getEndCursor);
        long startSequence = cursor.isScanning() ? cursor.scanEndSequence() : endCursor.sequence();
        // Stamping precedes the validation, so that a recovery between the two cannot renew an expired cursor.
        ChangeCursor startCursor =
                cursor.isScanning() ? stampCursor(ChangeCursor.ofSequence(startSequence)) : endCursor;
        if (!(isFirstScan || cursor.equals(stampCursor(cursor)))
                || Math.max(startSequence, cursor.sequence()) > endCursor.sequence()) {
            return new Result(null);
        }
        long position = cursor.isScanning() ? HexFormat.fromHexDigitsToLong(cursor.scanPosition()) : ScanOrder.START;
        var deadline = Deadline.fromNow(MAX_PAGE_DURATION);
        do {
            Step step = readStep(position, startCursor);
            if (step.isExpired()) {
                return new Result(null);
            }
            if (startSequence == 0) {
                // The partition was empty when the scan started, and a cursor cannot express such a scan.
                position = ScanOrder.END;
            } else {
                addDocuments(step.page());
                position = step.page().nextPosition();
            }
        } while (position != ScanOrder.END
                && pageBytes < TARGET_PAGE_BYTES
                && scannedCount < query.limit()
                && !deadline.hasExpired());
        ChangeCursor nextCursor = position == ScanOrder.END
                ? ChangeCursor.ofSequence(startSequence)
                : new ChangeCursor(
                        cursor.sequence(), startSequence, HexFormat.of().toHexDigits((int) position));
        return new Result(new PartitionPage(
                        documents,
                        lostDocuments,
                        digest,
                        startSequence,
                        position,
                        cursorPrefix + nextCursor.withStreamId(startCursor.streamId()))
                .toBytes());
    }

    private ChangeCursor stampCursor(ChangeCursor cursor) {
        return replicas.queryLeader(query.partition(), queries -> queries.stampCursor(cursor));
    }

    private Step readStep(long position, ChangeCursor startCursor) {
        int limit = Math.min(DOCUMENTS_PER_STEP, query.limit());
        Step step = replicas.scanLeader(
                query.partition(),
                queries -> new Step(
                        queries.scanDocuments(position, limit, this::isSelected),
                        !startCursor.equals(queries.stampCursor(startCursor)),
                        queries.getStatus().recoveryState().hasLostHistory()));
        if (step.hasLostHistory()) {
            throw new ApiException(
                    ProblemCode.UNAVAILABLE,
                    "the partition lacks writes until it has merged with the other site: partition="
                            + query.partition());
        }
        return step;
    }

    private boolean isSelected(Document document) {
        return document.metadata().changeSequence() > query.cursor().sequence()
                && !isManifest(document.key())
                && ScanKey.hasPrefix(document.key(), query.keyPrefix());
    }

    /** A backup lists the collections instead, so that a restore can only add to them. */
    private static boolean isManifest(Key key) {
        return key.getCollection().equals(CollectionManifest.SYSTEM_COLLECTION);
    }

    private void addDocuments(ScanPage page) {
        scannedCount += page.documents().size() + page.lostRecords().size();
        for (Document document : page.documents()) {
            if (isManifest(document.key())) {
                continue;
            }
            DocumentMetadata metadata = document.metadata();
            var scanned = new ScannedDocument(
                    new ScanKey(ScanOrder.getPosition(document.key()), document.key()),
                    metadata.version(),
                    metadata.cas(),
                    metadata.changeSequence(),
                    metadata.deleted() ? null : document.content());
            digest += scanned.computeDigest();
            if (isSelected(document)) {
                documents.add(scanned);
                pageBytes += DOCUMENT_OVERHEAD_BYTES + document.content().getSizeBytes();
            }
        }
        page.lostRecords().stream()
                .map(lost -> Optional.ofNullable(lost.key()))
                .filter(key ->
                        key.isEmpty() || (!isManifest(key.get()) && ScanKey.hasPrefix(key.get(), query.keyPrefix())))
                .forEach(lostDocuments::add);
    }
}

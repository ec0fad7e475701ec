package io.twinsite.server.scan;

import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.protocol.scan.ScannedDocument;
import io.twinsite.storage.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Builds a {@link PartitionPage} for the command line of release 0.3.0, which cannot decompress bodies. */
final class ReleasedPageEncoder implements PageEncoder {
    private static final int DOCUMENTS_PER_STEP = 128;
    private static final int DOCUMENT_OVERHEAD_BYTES = 128;

    private final PageScanner.Query query;
    private final List<ScannedDocument> documents = new ArrayList<>();
    private final List<Optional<Key>> lostDocuments = new ArrayList<>();
    private ScanPage step = new ScanPage(List.of(), ScanOrder.END);
    private long digest;
    private long pageBytes;
    private int scannedCount;

    ReleasedPageEncoder(PageScanner.Query query) {
        this.query = query;
    }

    @Override
    public long readStep(Partition replica, long position) {
        step = replica.getQueries()
                .scanDocuments(position, Math.min(DOCUMENTS_PER_STEP, query.limit()), this::isSelected);
        return step.nextPosition();
    }

    @Override
    public boolean finishStep(long nextPosition) {
        scannedCount += step.documents().size() + step.lostRecords().size();
        for (Document document : step.documents()) {
            if (!PageEncoder.isSelected(document.key(), null)) {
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
        PageEncoder.selectLostKeys(step.lostRecords(), query.keyPrefix()).forEach(lostDocuments::add);
        return pageBytes < PageScanner.TARGET_PAGE_BYTES && scannedCount < query.limit();
    }

    @Override
    public byte[] encodePage(long startSequence, long nextPosition, String nextCursor) {
        return new PartitionPage(documents, lostDocuments, digest, startSequence, nextPosition, nextCursor).toBytes();
    }

    private boolean isSelected(Document document) {
        return document.metadata().changeSequence() > query.cursor().sequence()
                && PageEncoder.isSelected(document.key(), query.keyPrefix());
    }
}

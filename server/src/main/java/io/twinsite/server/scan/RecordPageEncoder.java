package io.twinsite.server.scan;

import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Metadata;
import io.twinsite.model.MetadataView;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.model.Site;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.LostRecord;
import io.twinsite.partition.api.ScanPage;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.protocol.scan.KnownVersions;
import io.twinsite.protocol.scan.RecordPage;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.RecordVisitor;
import io.twinsite.storage.ScanOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds a {@link RecordPage}. It copies records without decompressing them, and reads none that the client has. */
final class RecordPageEncoder implements PageEncoder {
    // A step takes about half a millisecond.
    private static final int MAX_STEP_WORK = 4096;
    private static final int WORK_PER_READ = 10;
    private static final int MAX_STEP_BYTES = 256 << 10;
    private static final int PAGE_BUFFER_BYTES = PageScanner.TARGET_PAGE_BYTES + MAX_STEP_BYTES;

    private final int partition;
    private final @Nullable KeyPrefix keyPrefix;
    private final RecordQuery query;
    private final Set<Long> clientDictionaryIds;
    private final ByteWriter entries = new ByteWriter();
    private final List<byte[]> dictionaries = new ArrayList<>();
    private final List<BodyDictionary> currentDictionaries = new ArrayList<>();
    private final BitSet unchangedIndexes = new BitSet();
    private final List<Optional<Key>> lostDocuments = new ArrayList<>();
    private List<LostRecord> stepLostRecords = List.of();
    private int finishedBytes;
    private long dictionaryBytes;

    RecordPageEncoder(int partition, @Nullable KeyPrefix keyPrefix, RecordQuery query) {
        this.partition = partition;
        this.keyPrefix = keyPrefix;
        this.query = query;
        this.clientDictionaryIds = new HashSet<>(query.dictionaryIds());
    }

    @Override
    public long readStep(Partition replica, long position) {
        try {
            return replica.getQueries().visitRecords(position, startStep(replica, position));
        } catch (DamagedDocumentException _) {
            // This read passes lost documents, and throws again while a repair is possible.
            ScanPage page = replica.getQueries().scanDocuments(position, MAX_STEP_WORK / WORK_PER_READ);
            page.documents().forEach(startStep(replica, position)::visitDocument);
            stepLostRecords = page.lostRecords();
            return page.nextPosition();
        }
    }

    @Override
    public boolean finishStep(long nextPosition) {
        finishedBytes = entries.getSize();
        // A page that has filled one step is likely to fill all, so it grows once, and not on the shard's thread.
        if (finishedBytes > MAX_STEP_BYTES / 4 && entries.getBuffer().length < PAGE_BUFFER_BYTES) {
            var _ = entries.replaceBuffer(new byte[PAGE_BUFFER_BYTES]);
        }
        PageEncoder.selectLostKeys(stepLostRecords, keyPrefix).forEach(lostDocuments::add);
        return finishedBytes + dictionaryBytes < PageScanner.TARGET_PAGE_BYTES && nextPosition < query.endPosition();
    }

    @Override
    public byte[] encodePage(long startSequence, long nextPosition, String nextCursor) {
        return new RecordPage(
                        ByteBuffer.wrap(entries.getBuffer(), 0, finishedBytes),
                        dictionaries,
                        unchangedIndexes,
                        lostDocuments,
                        startSequence,
                        nextPosition,
                        nextCursor)
                .toBytes();
    }

    /** Discards the results of any earlier attempt at the step. */
    private Step startStep(Partition replica, long position) {
        entries.truncateTo(finishedBytes);
        unchangedIndexes.clear(query.known().findLowerBound(position), KnownVersions.MAX_COUNT);
        stepLostRecords = List.of();
        return new Step(replica);
    }

    private final class Step implements RecordVisitor {
        private final Partition replica;
        private final long expiryTimeMillis;
        private final MetadataView writtenMetadata = new MetadataView();
        private int work;
        private long readBytes;

        Step(Partition replica) {
            this.replica = replica;
            this.expiryTimeMillis = replica.getExpiryTimeMillis();
        }

        @Override
        public boolean endsBefore(long position) {
            return work >= MAX_STEP_WORK || readBytes >= MAX_STEP_BYTES || position >= query.endPosition();
        }

        @Override
        public boolean isIncremental() {
            return query.known().getCount() > 0;
        }

        @Override
        public boolean canSkipDocument(long position, Metadata cached, long expiryMillis) {
            return cached.deleted()
                    ? !query.includesTombstones()
                    : !hasPassed(expiryMillis) && query.known().hasVersion(position, cached.timestamp(), cached.site());
        }

        @Override
        public void skipDocument(long position, Metadata cached) {
            work++;
            if (!cached.deleted()) {
                unchangedIndexes.set(query.known().findIndex(position));
            }
        }

        @Override
        public void visitRecord(long position, RecordView head, Metadata metadata, ContentView content) {
            work += WORK_PER_READ;
            readBytes += content.getSizeBytes();
            if (head.getCollection().equals(CollectionManifest.SYSTEM_COLLECTION)
                    || (keyPrefix != null && !keyPrefix.matchesRecord(head))) {
                return;
            }
            boolean isDeleted =
                    metadata.deleted() || (hasPassed(content.getExpiryMillis()) && !replica.isBlocked(head.getKey()));
            if (isDeleted && !query.includesTombstones()) {
                return;
            }
            if (!isDeleted) {
                prepareBody(content);
            }
            writtenMetadata.setVersion(metadata.timestamp(), metadata.site());
            writtenMetadata.setVector(metadata.getVectorEntry(Site.EAST), metadata.getVectorEntry(Site.WEST));
            writtenMetadata.setState(isDeleted, metadata.cas(), metadata.changeSequence());
            entries.writeInt((int) position);
            int startOffset = RecordWriter.startRecord(entries, partition, head.getCollection());
            entries.writeBytes(head.getBuffer(), head.getKeyOffset(), head.getKeyLength());
            writtenMetadata.writeTo(entries);
            RecordWriter.finishRecord(entries, startOffset, isDeleted ? null : content);
        }

        @Override
        public void visitDocument(Document document) {
            var writer = new ByteWriter();
            RecordWriter.writeHead(writer, partition, document.key(), document.metadata(), null);
            visitRecord(
                    ScanOrder.getPosition(document.key()),
                    new RecordView().wrapHead(writer.getBuffer(), 0, writer.getSize()),
                    document.metadata(),
                    new ContentView().wrap(document.content()));
        }

        private boolean hasPassed(long expiryMillis) {
            return expiryMillis != Content.NO_EXPIRY && expiryMillis <= expiryTimeMillis;
        }

        private void prepareBody(ContentView content) {
            if (!BodyDecompressor.usesDictionary(content.getEncoding())
                    || isDictionaryCurrent(BodyDecompressor.readDictionaryId(content))) {
                return;
            }
            BodyDictionary dictionary = replica.getQueries().getBodyDecoder().prepareForClient(content);
            if (dictionary == null) {
                readBytes += content.getBodyBytes();
                return;
            }
            currentDictionaries.add(dictionary);
            if (clientDictionaryIds.add(dictionary.getId())) {
                dictionaries.add(dictionary.getBytes());
                dictionaryBytes += dictionary.getBytes().length;
                readBytes += dictionary.getBytes().length;
            }
        }

        private boolean isDictionaryCurrent(long id) {
            for (int index = 0; index < currentDictionaries.size(); index++) {
                if (currentDictionaries.get(index).getId() == id) {
                    return true;
                }
            }
            return false;
        }
    }
}

package io.twinsite.storage.logstructured;

import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MetadataView;
import io.twinsite.model.RecordView;
import io.twinsite.model.Site;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.RecordVisitor;
import io.twinsite.storage.StoredDocument;
import io.twinsite.storage.index.IndexEntry;
import io.twinsite.storage.segment.Location;
import io.twinsite.storage.segment.RecordCodec;
import io.twinsite.storage.segment.Segment;
import io.twinsite.storage.segment.SegmentTable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the records that one partition's index entries refer to, and checks each against its entry. */
final class DocumentReader {
    private final int partition;
    private final SharedComponents shared;
    private final SegmentTable segments;
    private final RecordCodec codec;

    /** {@code codec} belongs to the shard's thread. */
    DocumentReader(int partition, SharedComponents shared, RecordCodec codec) {
        this.partition = partition;
        this.shared = shared;
        this.segments = shared.segments();
        this.codec = codec;
    }

    Key readKey(IndexEntry entry) {
        try {
            return readKeyAt(entry, entry.metadataLocation());
        } catch (CorruptionException exception) {
            throw reportDamage(entry, null, exception);
        }
    }

    DocumentMetadata readMetadata(Key key, IndexEntry entry) {
        try {
            return readCompleteMetadata(key, entry);
        } catch (CorruptionException exception) {
            throw reportDamage(entry, key, exception);
        }
    }

    /** Reads only the record of the current version, whose local attributes may be inherited. */
    DocumentMetadata readMetadataOfVersion(Key key, IndexEntry entry) {
        try {
            return readMetadataAt(key, entry.getVersionLocation());
        } catch (CorruptionException exception) {
            throw reportDamage(entry, key, exception);
        }
    }

    Document readDocumentWithoutBody(Key key, IndexEntry entry) {
        return new Document(
                key,
                readMetadata(key, entry),
                readContent(key, entry, /* includesBody= */ false).omitBody());
    }

    Document readDocument(Key key, IndexEntry entry, boolean includesContent) {
        return new Document(
                key,
                readMetadata(key, entry),
                includesContent ? readContent(key, entry, /* includesBody= */ true) : Content.EMPTY);
    }

    /** Returns the intact parts of the entry's document, and reports no damage. */
    StoredDocument inspectEntry(IndexEntry entry) {
        Key metadataKey = readIfIntact(() -> readKeyAt(entry, entry.metadataLocation()));
        Key key = metadataKey != null || entry.lacksContent()
                ? metadataKey
                : readIfIntact(() -> readKeyAt(entry, entry.contentLocation()));
        if (key == null) {
            return new StoredDocument(entry.fingerprint(), entry.getVersionLocation(), null, null, null, null);
        }
        DocumentMetadata metadata = readIfIntact(() -> readCompleteMetadata(key, entry));
        DocumentMetadata partialMetadata = metadata == null && entry.inheritsAttributes()
                ? readIfIntact(() -> readMetadataAt(key, entry.contentLocation()))
                : null;
        return new StoredDocument(
                entry.fingerprint(),
                partialMetadata == null ? entry.getVersionLocation() : entry.metadataLocation(),
                key,
                metadata,
                readIfIntact(() -> readContentAt(key, entry.contentLocation(), /* includesBody= */ true)),
                partialMetadata);
    }

    long computeFingerprint(Key key) {
        return shared.fingerprintHasher().hashBytesToLong(key.getBytes())
                ^ key.getCollection().getHash();
    }

    long computeFingerprint(RecordView record) {
        return shared.fingerprintHasher()
                        .hashBytesToLong(record.getBuffer(), record.getKeyOffset(), record.getKeyLength())
                ^ record.getCollection().getHash();
    }

    Content readContent(Key key, IndexEntry entry, boolean includesBody) {
        try {
            return readContentAt(key, entry.contentLocation(), includesBody);
        } catch (CorruptionException exception) {
            throw reportDamage(entry, key, exception);
        }
    }

    /** See {@link RecordCodec#viewContent}. */
    ContentView viewContent(Key key, IndexEntry entry) {
        try {
            return codec.viewContent(segments.getSegment(entry.contentLocation()), entry.contentLocation(), key);
        } catch (CorruptionException exception) {
            throw reportDamage(entry, key, exception);
        }
    }

    /** Passes the entry's document to {@code visitor}, through {@code metadata}. */
    void visitRecord(IndexEntry entry, MetadataView metadata, RecordVisitor visitor) {
        RecordView head;
        ContentView content;
        try {
            head = viewHeadAt(entry, entry.getVersionLocation());
            metadata.setVersion(head.getTimestamp(), head.getSite());
            metadata.setVector(head.getVectorEntry(Site.EAST), head.getVectorEntry(Site.WEST));
            metadata.setState(head.isDeleted(), head.getCas(), head.getChangeSequence());
            long location = entry.contentLocation();
            if (location != entry.getVersionLocation() && !entry.lacksContent()) {
                head = viewHeadAt(entry, location);
            }
            content = entry.lacksContent()
                    ? head.getContent().clear()
                    : codec.viewContentOfHead(segments.getSegment(location), location);
        } catch (CorruptionException exception) {
            throw reportDamage(entry, null, exception);
        }
        visitor.visitRecord(entry.position(), head, metadata, content);
        content.clear();
    }

    private Key readKeyAt(IndexEntry entry, long location) {
        return viewHeadAt(entry, location).getKey();
    }

    // A stale record of a recycled file has valid checksums, but another key.
    private RecordView viewHeadAt(IndexEntry entry, long location) {
        Segment segment = segments.getSegment(location);
        RecordView head = codec.viewStoredHead(segment, location);
        if (computeFingerprint(head) != entry.fingerprint()) {
            throw segment.reportDamage(Location.getOffset(location));
        }
        return head;
    }

    private DocumentMetadata readCompleteMetadata(Key key, IndexEntry entry) {
        DocumentMetadata stored = readMetadataAt(key, entry.metadataLocation());
        // Such a record was put while its key was absent.
        DocumentMetadata metadata = stored.inheritsAttributes() ? stored.withAttributesOf(null) : stored;
        return entry.inheritsAttributes()
                ? readMetadataAt(key, entry.contentLocation()).withAttributesOf(metadata)
                : metadata;
    }

    private DocumentMetadata readMetadataAt(Key key, long location) {
        return codec.readMetadata(segments.getSegment(location), location, key);
    }

    private Content readContentAt(Key key, long location, boolean includesBody) {
        if (location == Location.NONE) {
            return Content.EMPTY;
        }
        Segment segment = segments.getSegment(location);
        return includesBody
                ? codec.readContent(segment, location, key)
                : codec.readContentWithoutBody(segment, location, key);
    }

    private DamagedDocumentException reportDamage(IndexEntry entry, @Nullable Key key, CorruptionException cause) {
        shared.indexes().get(partition).getDamagedPositions().addUrgentPosition(entry.position());
        return new DamagedDocumentException(
                "%s, partition=%d, %s"
                        .formatted(
                                cause.getMessage(),
                                partition,
                                key == null ? "position=" + entry.position() : "key=" + key),
                partition,
                entry.position());
    }

    private static <T> @Nullable T readIfIntact(Supplier<T> read) {
        try {
            return read.get();
        } catch (CorruptionException _) {
            return null;
        }
    }
}

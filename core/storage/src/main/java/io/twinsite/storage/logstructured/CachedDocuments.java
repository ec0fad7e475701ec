package io.twinsite.storage.logstructured;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import io.twinsite.storage.DocumentPage;
import io.twinsite.storage.StoredDocument;
import io.twinsite.storage.engine.DocumentBackend.DocumentSnapshot;
import io.twinsite.storage.engine.DocumentBackend.Documents;
import io.twinsite.storage.engine.UnflushedBytes;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeyValueReader;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped write-back cache of one partition's most often written documents. Such a document reaches the segments
 * and the index once per flush instead of once per write (journal/hot-path.md).
 *
 * <p>Invariant: the backing documents are current, except for those in dirty slots. Their local attributes are
 * also current if the slot inherits them.
 */
final class CachedDocuments implements Documents {
    /** One bit per slot in a {@code long}. */
    static final int SLOT_COUNT = Long.SIZE;

    private static final int MISS = -1;

    /** A cached write counts partly toward the next flush, which bounds the log that a restart must replay. */
    private static final int ABSORBED_BYTES_DIVISOR = 4;

    private final int partition;
    private final Documents backing;
    private final CacheSlots slots;
    private final int firstSlot;
    private final UnflushedBytes unflushedBytes;

    /** Per slot, the hash of its key, then the hash of the last key that was written to it. */
    private final int[] hashes = new int[2 * SLOT_COUNT];

    private long occupiedMask;
    private long dirtyMask;
    private long inheritingMask;

    CachedDocuments(int partition, Documents backing, CacheSlots slots, UnflushedBytes unflushedBytes) {
        this.partition = partition;
        this.backing = backing;
        this.slots = slots;
        this.firstSlot = slots.reserveSlots(SLOT_COUNT);
        this.unflushedBytes = unflushedBytes;
    }

    @Override
    public @Nullable DocumentMetadata getMetadata(Key key) {
        int slot = findSlot(key);
        return slot == MISS
                ? backing.getMetadata(key)
                : completeMetadata(key, slots.viewDocument(firstSlot + slot).decodeMetadata());
    }

    @Override
    public @Nullable DocumentMetadata findCachedMetadata(Key key) {
        int slot = findSlot(key);
        return slot == MISS
                ? backing.findCachedMetadata(key)
                : slots.viewDocument(firstSlot + slot).decodeMetadata();
    }

    @Override
    public long loadIndexSlots(Key key) {
        return backing.loadIndexSlots(key);
    }

    @Override
    public boolean isOnlyLocalAttribute(Key key, String name) {
        return !holdsAttributes(key) && backing.isOnlyLocalAttribute(key, name);
    }

    @Override
    public @Nullable Document getDocument(Key key) {
        int slot = findSlot(key);
        return slot == MISS ? backing.getDocument(key) : readDocument(slot);
    }

    @Override
    public @Nullable Document getDocumentWithoutBody(Key key) {
        int slot = findSlot(key);
        if (slot == MISS) {
            return backing.getDocumentWithoutBody(key);
        }
        Document document = readDocument(slot);
        return new Document(key, document.metadata(), document.content().omitBody());
    }

    @Override
    public @Nullable Document getDocumentWithoutAttributes(Key key) {
        int slot = findSlot(key);
        return slot == MISS
                ? backing.getDocumentWithoutAttributes(key)
                : slots.viewDocument(firstSlot + slot).decodeDocument();
    }

    @Override
    public int estimateSizeBytes(Key key) {
        int slot = findSlot(key);
        return slot == MISS ? backing.estimateSizeBytes(key) : slots.getDocumentBytes(firstSlot + slot);
    }

    @Override
    public void putDocument(Document document) {
        Key key = document.key();
        DocumentMetadata metadata = document.metadata();
        if (document.content().getSizeBytes() <= CacheSlots.SLOT_BYTES) {
            putEncoded(encodeRecord(key, metadata, new ContentView().wrap(document.content())));
        } else if (metadata.inheritsAttributes() && holdsAttributes(key)) {
            putDocument(new Document(key, metadata.withAttributesOf(getMetadata(key)), document.content()));
        } else {
            discardSlot(findSlot(key));
            backing.putDocument(document);
        }
    }

    @Override
    public void putMetadata(Key key, DocumentMetadata metadata) {
        putEncoded(encodeRecord(key, metadata, null));
    }

    @Override
    public void putEncoded(RecordView record) {
        int slot = getHomeSlot(record.getKeyHash());
        boolean isHit = holdsHash(slot, record.getKeyHash())
                && slots.viewDocument(firstSlot + slot).hasSameKey(record);
        if (!isHit && !record.hasContent()) {
            backing.putEncoded(record);
            return;
        }
        boolean needsSlotContent =
                isHit && (!record.hasContent() || (record.inheritsAttributes() && !inheritsAttributes(slot)));
        RecordView document = needsSlotContent ? slots.completeRecord(firstSlot + slot, record) : record;
        if (admitKey(record.getKeyHash(), isHit) && slots.tryWriteRecord(firstSlot + slot, document)) {
            markWritten(record.getKeyHash(), document.inheritsAttributes());
        } else {
            discardSlot(isHit ? slot : MISS);
            backing.putEncoded(document);
        }
    }

    @Override
    public void removeDocument(Key key) {
        discardSlot(findSlot(key));
        backing.removeDocument(key);
    }

    @Override
    public DocumentPage scanDocuments(long position, int maxCount, int maxBytes) {
        writeBack(dirtyMask);
        return backing.scanDocuments(position, maxCount, maxBytes);
    }

    @Override
    public DocumentPage scanMetadata(long position, int maxCount) {
        writeBack(dirtyMask);
        return backing.scanMetadata(position, maxCount);
    }

    @Override
    public boolean prefetchDocument(Key key, boolean includesContent, Runnable onLoaded) {
        return !holdsAttributes(key) && backing.prefetchDocument(key, includesContent, onLoaded);
    }

    @Override
    public boolean prefetchContent(Key key, Runnable onLoaded) {
        return findSlot(key) == MISS && backing.prefetchContent(key, onLoaded);
    }

    @Override
    public OptionalLong pollDamagedPosition() {
        return backing.pollDamagedPosition();
    }

    @Override
    public int countDamagedPositions() {
        return backing.countDamagedPositions();
    }

    @Override
    public List<StoredDocument> inspectPosition(long position) {
        writeBack(dirtyMask);
        return backing.inspectPosition(position);
    }

    @Override
    public long computeFingerprint(Key key) {
        return backing.computeFingerprint(key);
    }

    @Override
    public boolean canRewriteIndex() {
        return backing.canRewriteIndex();
    }

    @Override
    public void rewriteIndex() {
        backing.rewriteIndex();
    }

    @Override
    public void putDamagedRecord(Key key) {
        backing.putDamagedRecord(key);
    }

    @Override
    public DocumentSnapshot openSnapshot(KeyValueReader storeSnapshot) {
        writeBack(dirtyMask);
        return backing.openSnapshot(storeSnapshot);
    }

    @Override
    public void freezeChanges(List<FrozenChanges> flush) {
        // These bytes belong to the flush that has started, and must not count toward the next.
        unflushedBytes.runUncounted(() -> writeBack(dirtyMask));
        backing.freezeChanges(flush);
    }

    @Override
    public void clear() {
        occupiedMask = 0;
        dirtyMask = 0;
        backing.clear();
    }

    /**
     * Records a write, and returns whether it may use the key's slot, which then holds no other dirty document. A key takes
     * a slot with two consecutive writes to it, so keys that are written once evict nothing.
     */
    private boolean admitKey(int keyHash, boolean isHit) {
        int slot = getHomeSlot(keyHash);
        boolean isRepeated = hashes[2 * slot + 1] == keyHash;
        hashes[2 * slot + 1] = keyHash;
        if (isRepeated && !isHit) {
            writeBack(1L << slot);
        }
        return isHit || isRepeated;
    }

    private RecordView encodeRecord(Key key, DocumentMetadata metadata, @Nullable ContentView content) {
        var writer = new ByteWriter();
        RecordWriter.writeRecord(writer, partition, key, metadata, content);
        return new RecordView().wrap(new ByteReader(writer.getBuffer(), 0, writer.getSize()));
    }

    private int findSlot(Key key) {
        int slot = getHomeSlot(key.hashCode());
        return holdsHash(slot, key.hashCode())
                        && slots.viewDocument(firstSlot + slot).hasKey(key)
                ? slot
                : MISS;
    }

    private boolean holdsHash(int slot, int keyHash) {
        return (occupiedMask & 1L << slot) != 0 && hashes[2 * slot] == keyHash;
    }

    private boolean holdsAttributes(Key key) {
        return !inheritsAttributes(getHomeSlot(key.hashCode())) && findSlot(key) != MISS;
    }

    private boolean inheritsAttributes(int slot) {
        return (inheritingMask & 1L << slot) != 0;
    }

    private DocumentMetadata completeMetadata(Key key, DocumentMetadata metadata) {
        return metadata.inheritsAttributes() ? metadata.withAttributesOf(backing.getMetadata(key)) : metadata;
    }

    private Document readDocument(int slot) {
        Document document = slots.viewDocument(firstSlot + slot).decodeDocument();
        return document.metadata().inheritsAttributes()
                ? new Document(
                        document.key(), completeMetadata(document.key(), document.metadata()), document.content())
                : document;
    }

    private void markWritten(int keyHash, boolean inheritsAttributes) {
        int slot = getHomeSlot(keyHash);
        inheritingMask = inheritsAttributes ? inheritingMask | 1L << slot : inheritingMask & ~(1L << slot);
        hashes[2 * slot] = keyHash;
        occupiedMask |= 1L << slot;
        dirtyMask |= 1L << slot;
        unflushedBytes.addBytes(slots.getDocumentBytes(firstSlot + slot) / ABSORBED_BYTES_DIVISOR);
    }

    private void discardSlot(int slot) {
        if (slot != MISS) {
            occupiedMask &= ~(1L << slot);
            dirtyMask &= ~(1L << slot);
        }
    }

    private void writeBack(long slotMask) {
        for (long remaining = dirtyMask & slotMask; remaining != 0; remaining &= remaining - 1) {
            backing.putEncoded(slots.viewDocument(firstSlot + Long.numberOfTrailingZeros(remaining)));
        }
        dirtyMask &= ~slotMask;
    }

    // The partition comes from the hash's high half.
    private static int getHomeSlot(int keyHash) {
        return keyHash & (SLOT_COUNT - 1);
    }
}

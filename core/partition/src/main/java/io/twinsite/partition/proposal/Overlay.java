package io.twinsite.partition.proposal;

import static io.twinsite.partition.proposal.PendingDocuments.NOT_FOUND;

import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Metadata;
import io.twinsite.model.MetadataView;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ScanOrder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers reads from a leader's uncommitted effects first, and from committed storage otherwise. */
final class Overlay {
    /** Decoding larger local attributes for each of a drain's writes would dominate the drain. */
    private static final int MAX_DECODED_ATTRIBUTE_BYTES = 1024;

    private final int partition;
    private final PartitionStorage storage;
    private final PendingDocuments documents = new PendingDocuments();
    private final Map<RecordId, Effect.SetRecord> records = new HashMap<>();
    private final ArrayDeque<Effect.DeleteRange> deletedRanges = new ArrayDeque<>(0);

    // The latest metadata with large local attributes, and the number of its effect.
    private DocumentMetadata largeMetadata = DocumentMetadata.ABSENT;
    private long largeMetadataNumber = NOT_FOUND;

    private record RecordId(int tableId, ByteBuffer key) {
        RecordId(int tableId, byte[] key) {
            this(tableId, ByteBuffer.wrap(key));
        }
    }

    Overlay(int partition, PartitionStorage storage) {
        this.partition = partition;
        this.storage = storage;
    }

    @Nullable
    DocumentMetadata getMetadata(Key key) {
        long number = documents.findEffect(key);
        if (number == NOT_FOUND) {
            return storage.getDocuments().getMetadata(key);
        }
        // Invariant: a write inherits only committed attributes, because tryReadCachedMetadata gives pending ones.
        var metadata = decodeViewedMetadata(number);
        return metadata != null && metadata.inheritsAttributes()
                ? metadata.withAttributesOf(storage.getDocuments().getMetadata(key))
                : metadata;
    }

    boolean tryReadCachedMetadata(Key key, MetadataView target) {
        long number = documents.findEffect(key);
        if (number == NOT_FOUND) {
            return storage.getDocuments().tryReadCachedMetadata(key, target);
        }
        if (number == largeMetadataNumber) {
            target.copyFrom(largeMetadata);
        } else {
            target.copyFrom(documents.getViewedRecord());
        }
        return documents.getViewedEffect() != DocumentEffect.REMOVAL;
    }

    long getNextEffectNumber() {
        return documents.getNextNumber();
    }

    boolean isUnchangedSince(Key key, long effectNumber) {
        return documents.isUnchangedSince(key, effectNumber);
    }

    boolean hasPendingContent(Key key) {
        return documents.findContentEffect(key) != NOT_FOUND;
    }

    /** Returns the content that an uncommitted effect gave {@code key}, or null. It is valid until the next call. */
    @Nullable
    ContentView findPendingContent(Key key) {
        if (!hasPendingContent(key)) {
            return null;
        }
        if (documents.getViewedEffect() == DocumentEffect.CONTENT_LOSS) {
            throw new DamagedDocumentException(
                    "the other site has lost the content: key=" + key, partition, ScanOrder.getPosition(key));
        }
        return documents.getViewedRecord().getContent();
    }

    long getExpiryMillis(Key key) {
        if (!hasPendingContent(key)) {
            return storage.getDocuments().getExpiryMillis(key);
        }
        var record = documents.getViewedRecord();
        return record.isDeleted() ? Content.NO_EXPIRY : record.getExpiryMillis();
    }

    Content getContent(Key key) {
        var pendingContent = findPendingContent(key);
        if (pendingContent != null) {
            return pendingContent.decodeContent();
        }
        var document = storage.getDocuments().getDocument(key);
        return document == null ? Content.EMPTY : document.content();
    }

    byte @Nullable [] getRecord(Table table, byte[] key) {
        var pending = records.get(new RecordId(table.getId(), key));
        if (pending != null) {
            return pending.value();
        }
        return deletedRanges.stream().anyMatch(range -> range.containsRecord(table.getId(), key))
                ? null
                : storage.getTable(table.getId()).getRecord(key);
    }

    boolean hasPendingRecord(Effect.DeleteRange range) {
        return records.values().stream().anyMatch(record -> range.containsRecord(record.tableId(), record.key()));
    }

    void addDeletedRange(Effect.DeleteRange range, PendingEntry openEntry) {
        records.values().removeIf(record -> range.containsRecord(record.tableId(), record.key()));
        deletedRanges.add(range);
        openEntry.deletedRangeCount++;
    }

    boolean isRecordPending(Table table, byte[] key) {
        return !records.isEmpty() && records.containsKey(new RecordId(table.getId(), key));
    }

    /** Adds the effect at {@code offset} in {@code openEntry}. */
    void addDocumentEffect(DocumentEffect effect, Key key, Metadata metadata, PendingEntry openEntry, int offset) {
        long number = documents.addEffect(effect, key, openEntry, offset);
        openEntry.documentEffectCount++;
        if (metadata.getLocalAttributeBytes() > MAX_DECODED_ATTRIBUTE_BYTES) {
            largeMetadata = metadata.toMetadata();
            largeMetadataNumber = number;
        }
    }

    void addTableEffect(Effect.SetRecord effect, PendingEntry openEntry) {
        records.put(new RecordId(effect.tableId(), effect.key()), effect);
        openEntry.tableEffects.add(effect);
    }

    /** See {@link SupersededAttributes#omitAttributes}. */
    int omitSupersededAttributes(Key key, PendingEntry openEntry) {
        return SupersededAttributes.omitAttributes(openEntry, key, documents);
    }

    /** Forgets the effects of the oldest entry, except where later ones have replaced them. */
    void removeEntry(PendingEntry entry) {
        documents.removeEffects(entry.documentEffectCount);
        for (int index = 0; index < entry.deletedRangeCount; index++) {
            deletedRanges.remove();
        }
        for (int index = 0; index < entry.tableEffects.size(); index++) {
            removeRecord(entry.tableEffects.get(index));
        }
    }

    private @Nullable DocumentMetadata decodeViewedMetadata(long number) {
        if (documents.getViewedEffect() == DocumentEffect.REMOVAL) {
            return null;
        }
        return number == largeMetadataNumber
                ? largeMetadata
                : documents.getViewedRecord().decodeMetadata();
    }

    private void removeRecord(Effect.SetRecord effect) {
        var id = new RecordId(effect.tableId(), effect.key());
        Effect lastEffect = records.get(id);
        if (lastEffect == effect) {
            records.remove(id);
        }
    }
}

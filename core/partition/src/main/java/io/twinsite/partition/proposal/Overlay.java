package io.twinsite.partition.proposal;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.Table;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ScanOrder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers reads from a leader's uncommitted effects first, and from committed storage otherwise. */
final class Overlay {
    /** Stands for the content after an {@link Effect.LoseContent}. No stored content has its encoding. */
    private static final Content LOST_CONTENT = new Content(0, -1, new byte[0], Attributes.EMPTY);

    private final int partition;
    private final PartitionStorage storage;
    private final Map<Key, PendingDocument> documents = new HashMap<>();
    private final Map<RecordId, Effect.SetRecord> records = new HashMap<>();

    /** Null {@code metadata} means removed; null {@code content} means that the committed content is current. */
    private record PendingDocument(
            Effect lastEffect,
            @Nullable DocumentMetadata metadata,
            @Nullable Content content) {}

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
        var pending = documents.get(key);
        if (pending == null) {
            return storage.getDocuments().getMetadata(key);
        }
        // Invariant: a write inherits only committed attributes, because findCachedMetadata returns pending ones.
        var metadata = pending.metadata();
        return metadata != null && metadata.inheritsAttributes()
                ? metadata.withAttributesOf(storage.getDocuments().getMetadata(key))
                : metadata;
    }

    @Nullable
    DocumentMetadata findCachedMetadata(Key key) {
        var pending = documents.get(key);
        return pending != null ? pending.metadata() : storage.getDocuments().findCachedMetadata(key);
    }

    boolean hasPendingContent(Key key) {
        return getPendingContent(key) != null;
    }

    Content getContent(Key key) {
        var pendingContent = getPendingContent(key);
        if (LOST_CONTENT.equals(pendingContent)) {
            throw new DamagedDocumentException(
                    "the other site has lost the content: key=" + key, partition, ScanOrder.getPosition(key));
        }
        if (pendingContent != null) {
            return pendingContent;
        }
        var document = storage.getDocuments().getDocument(key);
        return document == null ? Content.EMPTY : document.content();
    }

    byte @Nullable [] getRecord(Table table, byte[] key) {
        var pending = records.get(new RecordId(table.getId(), key));
        return pending != null
                ? pending.value()
                : storage.getTable(table.getId()).getRecord(key);
    }

    boolean isRecordPending(Table table, byte[] key) {
        return !records.isEmpty() && records.containsKey(new RecordId(table.getId(), key));
    }

    void addEffect(Effect effect) {
        switch (effect) {
            case Effect.LocalWrite write -> addDocument(effect, write.document());
            case Effect.ReplicatedWrite write -> addDocument(effect, write.document());
            case Effect.PutMetadata put ->
                documents.put(put.key(), new PendingDocument(effect, put.metadata(), getPendingContent(put.key())));
            case Effect.RemoveDocument remove ->
                documents.put(remove.key(), new PendingDocument(effect, null, Content.EMPTY));
            case Effect.LoseContent loss ->
                documents.put(loss.key(), new PendingDocument(effect, loss.metadata(), LOST_CONTENT));
            case Effect.SetRecord set -> records.put(new RecordId(set.tableId(), set.key()), set);
            default -> {} // The mutation log is read only after commit.
        }
    }

    /** Forgets an effect that storage now holds, unless a later effect has replaced it. */
    void removeEffect(Effect effect) {
        switch (effect) {
            case Effect.LocalWrite write ->
                removeDocument(effect, write.document().key());
            case Effect.ReplicatedWrite write ->
                removeDocument(effect, write.document().key());
            case Effect.PutMetadata put -> removeDocument(effect, put.key());
            case Effect.RemoveDocument remove -> removeDocument(effect, remove.key());
            case Effect.LoseContent loss -> removeDocument(effect, loss.key());
            case Effect.SetRecord set -> removeRecord(effect, new RecordId(set.tableId(), set.key()));
            default -> {}
        }
    }

    private @Nullable Content getPendingContent(Key key) {
        var pending = documents.get(key);
        return pending == null ? null : pending.content();
    }

    private void addDocument(Effect effect, Document document) {
        documents.put(document.key(), new PendingDocument(effect, document.metadata(), document.content()));
    }

    private void removeDocument(Effect effect, Key key) {
        var pending = documents.get(key);
        if (pending != null && pending.lastEffect() == effect) {
            documents.remove(key);
        }
    }

    private void removeRecord(Effect effect, RecordId id) {
        Effect lastEffect = records.get(id);
        if (lastEffect == effect) {
            records.remove(id);
        }
    }
}

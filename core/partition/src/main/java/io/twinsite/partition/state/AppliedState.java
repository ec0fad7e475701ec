package io.twinsite.partition.state;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Document;
import io.twinsite.model.EncodedDocument;
import io.twinsite.model.Mutation;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.compression.BodyDecoder;
import io.twinsite.partition.feed.ChangeFeed;
import io.twinsite.partition.feed.FeedEpochs;
import io.twinsite.partition.loss.LostDocuments;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RecordTable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One replica's committed state. */
public final class AppliedState {
    private static final long MAX_YIELD_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A follower that is falling behind yields again within this time. */
    private static final long MIN_YIELD_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final int partition;
    private final ShardContext context;
    private final PartitionStorage storage;
    private final ChangeFeed changeFeed;
    private final LostDocuments lostDocuments;
    private final BodyDecoder bodyDecoder;
    private final PartitionHeader header = new PartitionHeader();
    private final AppliedFragments fragments;
    private final FeedEpochs changeEpochs = new FeedEpochs();
    private final FeedEpochs conflictEpochs = new FeedEpochs();
    private final ReplicaClock clock;
    private long yieldStartNanos;
    private long lastYieldNanos = Long.MIN_VALUE;

    /** The backlog held the mutations up to here when the header was loaded, even those of an interrupted entry. */
    private long loadedSequence;

    /** The current entry's latest write. It is stored late, so that a drain stores only the last of a key's writes. */
    private @Nullable Document unstoredDocument;

    // A follower's counterpart of unstoredDocument, and the document that it is reading. Both are empty between
    // entries.
    private EncodedDocument unstoredView = new EncodedDocument();
    private EncodedDocument currentView = new EncodedDocument();

    public AppliedState(int partition, ShardContext context) {
        this.partition = partition;
        this.context = context;
        this.fragments = new AppliedFragments(context.getFragmentBytes());
        this.storage = context.getStorage().getPartition(partition);
        this.lostDocuments = new LostDocuments(storage.getDocuments());
        this.changeFeed = new ChangeFeed(context.getChangeRings(), storage.getDocuments(), lostDocuments);
        this.bodyDecoder =
                new BodyDecoder(context.getDictionaries(), context.getCompressor(), getTable(Table.DICTIONARIES));
        this.clock = new ReplicaClock(context, header);
        reloadHeader();
        clock.resetReading(storage.getAppliedIndex());
        context.getBacklogBudget().trackLog(partition, storage.getMutationLog());
        storage.setHeaderEncoder(this::encodeHeader);
    }

    /** Reads the header from storage, after a snapshot replaced the partition or it was cleared. */
    public void reloadHeader() {
        fragments.clear();
        loadedSequence = storage.getMutationLog().getLastSequence();
        unstoredView.clear();
        unstoredDocument = null;
        byte[] encodedHeader = storage.getHeader();
        header.copyFrom(new PartitionHeader());
        var reader =
                encodedHeader.length > 0 ? EntryCodec.readHeader(encodedHeader, header) : new ByteReader(encodedHeader);
        long removedSequence = reader.hasRemaining() ? reader.readVarLong() : estimateRemovedSequence();
        changeEpochs.readFrom(reader);
        conflictEpochs.readFrom(reader);
        changeFeed.resetSequences(header.getValue(HeaderField.CHANGE_SEQUENCE), removedSequence);
        changeFeed.readRingReference(reader);
        clock.resetReading(Long.MAX_VALUE);
    }

    /** Applies a committed entry. The leader that encoded {@code payload} passes its {@code effects} to skip decoding. */
    public void applyEntry(long index, byte[] payload, @Nullable List<Effect> effects) {
        long oldTrimmedSequence = header.getValue(HeaderField.TRIMMED_SEQUENCE);
        long oldEpochId = header.getValue(HeaderField.FEED_EPOCH_ID);
        long oldChangeSequence = header.getValue(HeaderField.CHANGE_SEQUENCE);
        long oldConflictSequence = header.getValue(HeaderField.CONFLICTS_LOST);
        var reader = EntryCodec.readHeader(payload, header);
        try {
            applyEffects(reader, effects);
            if (header.getValue(HeaderField.TRIMMED_SEQUENCE) != oldTrimmedSequence) {
                storage.getMutationLog().trimThrough(header.getValue(HeaderField.TRIMMED_SEQUENCE));
            }
        } catch (CorruptionException damage) {
            // The damaged replica still reports and flushes its header, which must match its applied index.
            EntryCodec.revertHeader(payload, header);
            throw damage;
        }
        long epochId = header.getValue(HeaderField.FEED_EPOCH_ID);
        if (epochId != oldEpochId) {
            changeEpochs.addEpoch(oldChangeSequence, epochId);
            conflictEpochs.addEpoch(oldConflictSequence, epochId);
        }
        clock.applyReading(index);
        storage.markApplied(index);
    }

    /**
     * Returns whether a follower should leave the engine's remaining room to the shard's clients. It does so only for a
     * limited time, because nothing slows its leader before the engine is under pressure.
     */
    public boolean mustYieldToClients() {
        if (context.getStorage()
                .hasRoomForCommitted(context.getResourceLimits().getPendingBytes(), fragments.getEntryBytes())) {
            return false;
        }
        long nowNanos = context.getMonotonicNanos();
        if (lastYieldNanos < nowNanos - MIN_YIELD_GAP_NANOS) {
            yieldStartNanos = nowNanos;
        }
        lastYieldNanos = nowNanos;
        boolean mustYield = nowNanos - yieldStartNanos < MAX_YIELD_NANOS;
        if (mustYield) {
            context.getFollowerPriority().recordFollowerYield();
        }
        return mustYield;
    }

    public ReplicaClock getClock() {
        return clock;
    }

    public int getPartition() {
        return partition;
    }

    public ShardContext getContext() {
        return context;
    }

    public PartitionHeader getHeader() {
        return header;
    }

    public AppliedFragments getFragments() {
        return fragments;
    }

    public PartitionStorage getStorage() {
        return storage;
    }

    public RecordTable getTable(Table table) {
        return storage.getTable(table.getId());
    }

    public BodyDecoder getBodyDecoder() {
        return bodyDecoder;
    }

    public LostDocuments getLostDocuments() {
        return lostDocuments;
    }

    public ChangeFeed getChangeFeed() {
        return changeFeed;
    }

    public FeedEpochs getChangeEpochs() {
        return changeEpochs;
    }

    public FeedEpochs getConflictEpochs() {
        return conflictEpochs;
    }

    // The stored header is the entry that would produce it from an empty partition, then the feed's removed sequence,
    // epochs and ring reference.
    private byte[] encodeHeader() {
        var writer = new ByteWriter();
        EntryCodec.writeEntry(new PartitionHeader(), header, List.of(), writer);
        writer.writeVarLong(changeFeed.getRemovedSequence());
        changeEpochs.writeTo(writer);
        conflictEpochs.writeTo(writer);
        changeFeed.writeRingReference(writer);
        return writer.toByteArray();
    }

    // Only a purge or a rebuild removes a key, and then any change may have been its delete.
    private long estimateRemovedSequence() {
        boolean mayHaveRemovedKeys =
                header.getValue(HeaderField.PURGE_FLOOR) > 0 || header.getValue(HeaderField.COPY_START_CHANGE) > 0;
        return mayHaveRemovedKeys ? header.getValue(HeaderField.CHANGE_SEQUENCE) : 0;
    }

    private void applyEffects(ByteReader reader, @Nullable List<Effect> effects) {
        if (effects != null) {
            for (var effect : effects) {
                applyEffect(effect);
            }
        } else {
            while (reader.hasRemaining()) {
                applyEncodedEffect(reader);
            }
            currentView.clear();
        }
        flushUnstoredDocument();
    }

    /** Applies the next effect. Documents go to storage as the leader encoded them. */
    private void applyEncodedEffect(ByteReader reader) {
        int code = reader.readByte();
        switch (code) {
            case EntryCodec.LOCAL_WRITE -> {
                currentView.wrapDocument(reader);
                long sequence = reader.readVarLong();
                long createdMillis = reader.readVarLong();
                putCurrentView();
                if (sequence > loadedSequence) {
                    storage.getMutationLog().appendWrite(sequence, unstoredView, createdMillis);
                }
            }
            case EntryCodec.REPLICATED_WRITE -> {
                currentView.wrapDocument(reader);
                putCurrentView();
            }
            case EntryCodec.PUT_METADATA -> {
                currentView.wrapMetadata(reader);
                boolean isImport = reader.readBoolean();
                flushUnstoredDocument();
                storage.getDocuments().putEncoded(currentView);
                if (isImport) {
                    changeFeed.recordChange(currentView, Change.Kind.IMPORT);
                }
            }
            default -> applyEffect(EntryCodec.readEffect(code, reader));
        }
    }

    private void putCurrentView() {
        var view = currentView;
        if (!unstoredView.isEmpty() && !unstoredView.getKey().equals(view.getKey())) {
            flushUnstoredDocument();
        }
        currentView = unstoredView;
        unstoredView = view;
        changeFeed.recordChange(view, view.isDeleted() ? Change.Kind.DELETE : Change.Kind.PUT);
    }

    private void applyEffect(Effect effect) {
        if (!(effect instanceof Effect.LocalWrite
                || effect instanceof Effect.ReplicatedWrite
                || effect instanceof Effect.SetRecord)) {
            flushUnstoredDocument();
        }
        switch (effect) {
            case Effect.LocalWrite write -> {
                putDocument(write.document());
                appendMutation(write.toMutation());
            }
            case Effect.ReplicatedWrite write -> putDocument(write.document());
            case Effect.PutMetadata put -> {
                storage.getDocuments().putMetadata(put.key(), put.metadata());
                if (put.isImport()) {
                    changeFeed.recordChange(put.key(), Change.Kind.IMPORT, put.metadata());
                }
            }
            case Effect.RemoveDocument remove -> {
                storage.getDocuments().removeDocument(remove.key());
                changeFeed.recordRemoval(remove.changeSequence());
            }
            case Effect.LoseContent loss -> storage.putLostDocument(loss.key(), loss.metadata());
            case Effect.AppendMutation append -> appendMutation(append.mutation());
            case Effect.ReplaceMutation replace -> storage.getMutationLog().replaceMutation(replace.mutation());
            case Effect.SetRecord set -> setRecord(set);
        }
    }

    private void appendMutation(Mutation mutation) {
        if (mutation.sequence() > loadedSequence) {
            storage.getMutationLog().appendMutation(mutation);
        }
    }

    private void putDocument(Document document) {
        if (unstoredDocument != null && !unstoredDocument.key().equals(document.key())) {
            flushUnstoredDocument();
        }
        unstoredDocument = document;
        changeFeed.recordWrite(document);
    }

    private void flushUnstoredDocument() {
        var document = unstoredDocument;
        if (document != null) {
            unstoredDocument = null;
            storage.getDocuments().putDocument(document);
        }
        if (!unstoredView.isEmpty()) {
            try {
                storage.getDocuments().putEncoded(unstoredView);
            } finally {
                unstoredView.clear();
            }
        }
    }

    private void setRecord(Effect.SetRecord set) {
        var table = storage.getTable(set.tableId());
        if (set.value() == null) {
            table.deleteRecord(set.key());
        } else {
            table.putRecord(set.key(), set.value());
        }
    }
}

package io.twinsite.partition.state;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.RecordView;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.compression.BodyDecoder;
import io.twinsite.partition.feed.ChangeFeed;
import io.twinsite.partition.feed.FeedEpochs;
import io.twinsite.partition.loss.LostDocuments;
import io.twinsite.partition.shard.EntryViews;
import io.twinsite.partition.shard.ShardContext;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RecordTable;
import java.util.concurrent.TimeUnit;

/** One replica's committed state. */
public final class AppliedState {
    private static final long MAX_YIELD_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A follower that is falling behind yields again within this time. */
    private static final long MIN_YIELD_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int CACHE_LINE_BYTES = 64;

    /** A longer entry has few records for its size, or would not stay in the processor's cache. */
    private static final int MAX_PREFETCHED_BYTES = 64 << 10;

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
    private final EffectReader effectReader;

    @SuppressWarnings("UnusedVariable") // Keeps the JIT compiler from removing the loads.
    private int cacheLoadSink;

    private long yieldStartNanos;
    private long lastYieldNanos = Long.MIN_VALUE;

    /** The backlog held the mutations up to here when the header was loaded, even those of an interrupted entry. */
    private long loadedSequence;

    public AppliedState(int partition, ShardContext context) {
        this.partition = partition;
        this.context = context;
        this.fragments = new AppliedFragments(context.getResourceLimits().getFragments());
        this.storage = context.getStorage().getPartition(partition);
        this.lostDocuments = new LostDocuments(storage.getDocuments());
        this.changeFeed = new ChangeFeed(
                context.getStorage()
                        .openChangeLog(partition, context.getSettings().changeFeedBytes()),
                storage.getDocuments(),
                lostDocuments);
        this.bodyDecoder =
                new BodyDecoder(context.getDictionaries(), context.getCompressor(), getTable(Table.DICTIONARIES));
        this.clock = new ReplicaClock(context, header);
        this.effectReader = new EffectReader(context.getEntryViews().reader());
        reloadHeader();
        clock.resetReading(storage.getAppliedIndex());
        context.getBacklogBudget().trackLog(partition, storage.getMutationLog());
        storage.setHeaderEncoder(this::encodeHeader);
    }

    /** Reads the header from storage, after a snapshot replaced the partition or it was cleared. */
    public void reloadHeader() {
        fragments.clear();
        loadedSequence = storage.getMutationLog().getLastSequence();
        byte[] encodedHeader = storage.getHeader();
        header.copyFrom(new PartitionHeader());
        var reader =
                encodedHeader.length > 0 ? EntryCodec.readHeader(encodedHeader, header) : new ByteReader(encodedHeader);
        long removedSequence = reader.hasRemaining() ? reader.readVarLong() : estimateRemovedSequence();
        changeEpochs.readFrom(reader);
        conflictEpochs.readFrom(reader);
        if (changeFeed.restoreChanges(header.getValue(HeaderField.CHANGE_SEQUENCE), removedSequence, reader)) {
            storage.markApplied(storage.getAppliedIndex());
        }
        clock.resetReading(Long.MAX_VALUE);
    }

    /**
     * Applies a committed entry of the current format, on the leader as on a follower.
     *
     * @param isLogPayload whether the log holds these bytes at {@code index}: they were neither joined nor converted
     */
    public void applyEntry(long index, byte[] buffer, int length, boolean isLogPayload) {
        EntryViews views = context.getEntryViews();
        long oldTrimmedSequence = header.getValue(HeaderField.TRIMMED_SEQUENCE);
        long oldEpochId = header.getValue(HeaderField.FEED_EPOCH_ID);
        long oldChangeSequence = header.getValue(HeaderField.CHANGE_SEQUENCE);
        long oldConflictSequence = header.getValue(HeaderField.CONFLICTS_LOST);
        loadCacheLines(buffer, Math.min(length, MAX_PREFETCHED_BYTES));
        EntryCodec.readHeader(views.reader().wrap(buffer, 0, length), header);
        try {
            applyEffects(views, isLogPayload ? index : 0);
            if (header.getValue(HeaderField.TRIMMED_SEQUENCE) != oldTrimmedSequence) {
                storage.getMutationLog().trimThrough(header.getValue(HeaderField.TRIMMED_SEQUENCE));
            }
        } catch (CorruptionException damage) {
            // The damaged replica still reports and flushes its header, which must match its applied index.
            EntryCodec.revertHeader(buffer, header);
            throw damage;
        } finally {
            // Storing a reference costs a write barrier, so the views keep a short entry.
            if (length > MAX_PREFETCHED_BYTES) {
                views.clear();
            }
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
     * Returns whether a follower should leave the engine's remaining room to the shard's clients. One that stays behind has its leader
     * slowed down, and takes that room only if no follower of the shard has found any for as long.
     */
    public boolean mustYieldToClients() {
        if (context.getStorage()
                .hasRoomForCommitted(context.getResourceLimits().getPendingBytes(), fragments.getEntryBytes())) {
            context.getFollowerPriority().recordFollowerRoom();
            return false;
        }
        long nowNanos = context.getMonotonicNanos();
        if (lastYieldNanos < nowNanos - MIN_YIELD_GAP_NANOS) {
            yieldStartNanos = nowNanos;
        }
        lastYieldNanos = nowNanos;
        if (nowNanos - Math.max(yieldStartNanos, context.getFollowerPriority().getLastRoomNanos()) >= MAX_YIELD_NANOS) {
            return false;
        }
        context.getFollowerPriority().recordFollowerYield();
        if (nowNanos - yieldStartNanos >= MAX_YIELD_NANOS) {
            context.getFollowerPriority().recordOverdueFollower();
        }
        return true;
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
    // epochs and reference to its changes.
    private byte[] encodeHeader() {
        var writer = new ByteWriter();
        EntryCodec.writeHeader(new PartitionHeader(), header, writer);
        writer.writeVarLong(changeFeed.getRemovedSequence());
        changeEpochs.writeTo(writer);
        conflictEpochs.writeTo(writer);
        changeFeed.writeReference(writer);
        return writer.toByteArray();
    }

    // Only a purge or a rebuild removes a key, and then any change may have been its delete.
    private long estimateRemovedSequence() {
        boolean mayHaveRemovedKeys =
                header.getValue(HeaderField.PURGE_FLOOR) > 0 || header.getValue(HeaderField.COPY_START_CHANGE) > 0;
        return mayHaveRemovedKeys ? header.getValue(HeaderField.CHANGE_SEQUENCE) : 0;
    }

    // Each record's offset depends on the one before, so reading them in turn would serialize the cache misses.
    private void loadCacheLines(byte[] buffer, int length) {
        int sum = 0;
        for (int offset = 0; offset < length; offset += CACHE_LINE_BYTES) {
            sum += buffer[offset];
        }
        cacheLoadSink = sum;
    }

    // A record is stored only after the next one is read, so that a drain stores only the last of a key's writes.
    private void applyEffects(EntryViews views, long payloadIndex) {
        RecordView record = views.firstRecord();
        RecordView unstoredRecord = views.secondRecord();
        boolean hasUnstoredRecord = false;
        boolean isUnstoredWrite = false;
        while (effectReader.hasNext()) {
            var effect = effectReader.readNext(record);
            if (effect == null) {
                applyEffect(effectReader.takeEffect());
                continue;
            }
            if (hasUnstoredRecord && !(effect.isWrite() && isUnstoredWrite && unstoredRecord.hasSameKey(record))) {
                storeRecord(unstoredRecord, payloadIndex);
            }
            hasUnstoredRecord = applyDocumentEffect(effect, record, effectReader);
            isUnstoredWrite = effect.isWrite();
            RecordView freeRecord = unstoredRecord;
            unstoredRecord = record;
            record = freeRecord;
        }
        if (hasUnstoredRecord) {
            storeRecord(unstoredRecord, payloadIndex);
        }
    }

    /** Returns whether the caller must store {@code record}. */
    private boolean applyDocumentEffect(DocumentEffect effect, RecordView record, EffectReader reader) {
        if (effect == DocumentEffect.REMOVAL) {
            storage.getDocuments().removeDocument(record.getKey());
            changeFeed.recordRemoval(record.getChangeSequence());
            return false;
        }
        if (effect == DocumentEffect.CONTENT_LOSS) {
            storage.putLostDocument(record.getKey(), record.decodeMetadata());
            return false;
        }
        if (effect.isWrite()) {
            changeFeed.recordWrite(record);
        } else if (effect == DocumentEffect.IMPORT) {
            changeFeed.recordChange(record, Change.Kind.IMPORT);
        }
        if (effect == DocumentEffect.REPLICATED_WRITE) {
            context.getStorage().countReplicatedBytes(record.getRecordBytes());
        }
        if (effect == DocumentEffect.LOCAL_WRITE && reader.getSequence() > loadedSequence) {
            storage.getMutationLog().appendWrite(reader.getSequence(), record, reader.getCreatedMillis());
        }
        return true;
    }

    private void applyEffect(Effect effect) {
        switch (effect) {
            case Effect.AppendMutation(var mutation) -> {
                if (mutation.sequence() > loadedSequence) {
                    storage.getMutationLog().appendMutation(mutation);
                }
            }
            case Effect.ReplaceMutation(var mutation) ->
                storage.getMutationLog().replaceMutation(mutation);
            case Effect.SetRecord set -> setRecord(set);
            case Effect.DeleteRange range ->
                storage.getTable(range.tableId()).deleteRange(range.fromKey(), range.toKey());
        }
    }

    /** {@code payloadIndex} is that of the log entry whose payload holds {@code record}, or 0 if there is none. */
    private void storeRecord(RecordView record, long payloadIndex) {
        if (payloadIndex == 0) {
            storage.getDocuments().putEncoded(record);
        } else {
            storage.getDocuments().putLogged(record, payloadIndex);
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

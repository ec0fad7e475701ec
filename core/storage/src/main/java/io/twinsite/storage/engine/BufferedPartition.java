package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RangeRepair;
import io.twinsite.storage.SnapshotExport;
import io.twinsite.storage.SnapshotImport;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Combines a partition's components, and flushes them together with its applied index and header. */
final class BufferedPartition implements PartitionStorage {
    private static final byte[] NO_HEADER = {};
    private static final int DAMAGED_MARK = 1;
    private static final int INCONSISTENT_MARK = 2;

    private final int partition;
    private final BufferedShard shard;
    private final KeyValueStore store;
    private final StoreLoader loader;
    private final byte[] stateKey;
    private final DocumentBackend.Documents documents;
    private final BufferedTable spilledMutations;
    private final BufferedMutationLog mutationLog;
    private final BufferedRangeRepair rangeRepair;
    private final BufferedTable[] tables = new BufferedTable[TABLE_COUNT];
    private final List<BufferedComponent> components = new ArrayList<>();

    private @Nullable HeaderEncoder headerEncoder;
    private Consumer<byte[]> attachmentListener = _ -> {};
    private byte[] header = NO_HEADER;
    private boolean isHeaderStale;
    private boolean isDirty;
    private boolean isImporting;
    private boolean isPurgePending;
    private int undurablePurgeCount;
    private long appliedIndex;
    private long frozenIndex;
    private long durableIndex;

    /** The stored state of a partition that was damaged at the start, and appears empty until it resumes. */
    private @Nullable SuspendedState suspendedState;

    @SuppressWarnings("ArrayRecordComponent")
    private record SuspendedState(long appliedIndex, byte[] header) {}

    BufferedPartition(
            int partition,
            BufferedShard shard,
            KeyValueStore store,
            StoreLoader loader,
            DocumentBackend backend,
            UnflushedBytes unflushedBytes) {
        this.partition = partition;
        this.shard = shard;
        this.store = store;
        this.loader = loader;
        var reader = loader.wrapReader(store);
        this.stateKey = new KeySpace(partition, KeySpace.PARTITION_STATE).getStartKey();
        this.documents = backend.openDocuments(partition, store, unflushedBytes);
        var mutationSpace = new KeySpace(partition, KeySpace.MUTATIONS);
        this.spilledMutations = new BufferedTable(mutationSpace, reader, unflushedBytes);
        this.mutationLog = new BufferedMutationLog(mutationSpace, spilledMutations, unflushedBytes);
        Arrays.setAll(tables, tableId -> new BufferedTable(new KeySpace(partition, tableId), reader, unflushedBytes));
        this.rangeRepair = new BufferedRangeRepair(this, store, mutationSpace, spilledMutations);
        // A repair deletes its ranges, so it precedes the other changes of its flush.
        components.add(rangeRepair);
        components.addAll(Arrays.asList(tables));
        components.add(documents);
        components.add(mutationLog);
    }

    @Override
    public int getPartition() {
        return partition;
    }

    @Override
    public DocumentBackend.Documents getDocuments() {
        return documents;
    }

    @Override
    public BufferedMutationLog getMutationLog() {
        return mutationLog;
    }

    @Override
    public BufferedTable getTable(int tableId) {
        return tables[tableId];
    }

    @Override
    public void putLostDocument(Key key, @Nullable DocumentMetadata metadata) {
        documents.removeDocument(key);
        documents.putDamagedRecord(key);
        if (metadata != null) {
            documents.putMetadata(key, metadata);
        }
    }

    @Override
    public void markApplied(long newAppliedIndex) {
        appliedIndex = newAppliedIndex;
        isHeaderStale = true;
        markDirty();
    }

    @Override
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public long getDurableIndex() {
        return durableIndex;
    }

    @Override
    public void setHeaderEncoder(HeaderEncoder encoder) {
        headerEncoder = encoder;
    }

    @Override
    public byte[] getHeader() {
        if (isHeaderStale && headerEncoder != null) {
            header = headerEncoder.encodeHeader();
            isHeaderStale = false;
        }
        return header;
    }

    @Override
    public SnapshotExport openExport(Set<Key> lostKeys, Supplier<byte @Nullable []> attachments) {
        return new SnapshotWriter(this, shard, store.openSnapshot(partition), loader, lostKeys, attachments);
    }

    @Override
    public void setAttachmentListener(Consumer<byte[]> listener) {
        attachmentListener = listener;
    }

    @Override
    public SnapshotImport beginImport() {
        clear();
        isImporting = true;
        return new SnapshotReader(this, attachmentListener);
    }

    @Override
    public RangeRepair getRangeRepair() {
        return rangeRepair;
    }

    @Override
    public void markDamaged(String cause) {
        if (!shard.isDamaged(partition)) {
            shard.addDamage(partition, cause);
            markDirty();
            shard.requestFlush();
        }
    }

    @Override
    public void clear() {
        if (shard.isDamaged(partition)) {
            // The components may not know what the store holds of them.
            Arrays.stream(tables).forEach(BufferedTable::deleteKeySpace);
            spilledMutations.deleteKeySpace();
            isPurgePending = true;
            shard.removeDamage(partition);
        }
        components.forEach(BufferedComponent::clear);
        frozenIndex = 0;
        durableIndex = 0;
        installState(0, NO_HEADER);
    }

    @Override
    public void requestFlush(Runnable onDurable) {
        shard.requestFlush(onDurable);
    }

    /** Replaces the applied index and the header, and ends an import. */
    void installState(long newAppliedIndex, byte[] newHeader) {
        suspendedState = null;
        appliedIndex = newAppliedIndex;
        header = newHeader;
        isHeaderStale = false;
        isImporting = false;
        markDirty();
    }

    /** Ignores damage to records that are being deleted. The store repeats a report that is still true afterwards. */
    void onStoreDamaged(String cause) {
        if (!isPurgePending && undurablePurgeCount == 0) {
            markDamaged(cause);
        }
    }

    /** Returns the applied index of the stored records, even if they are damaged, or 0 if it is unknown. */
    long getRetainedIndex() {
        return suspendedState == null ? appliedIndex : suspendedState.appliedIndex();
    }

    void resumeState() {
        shard.removeDamage(partition);
        installState(getRetainedIndex(), getRetainedHeader());
        shard.requestFlush();
    }

    byte[] getRetainedHeader() {
        return suspendedState == null ? getHeader() : suspendedState.header();
    }

    void markDirty() {
        isDirty = true;
        shard.markDirty();
    }

    /** Restores the state of the last flush, unless it is damaged. Discards an import that a crash interrupted. */
    void loadState() {
        try {
            byte[] state = store.getValue(stateKey);
            if (state != null) {
                readState(new ByteReader(state));
            }
        } catch (DamagedPartitionException damage) {
            shard.addDamage(partition, String.valueOf(damage.getMessage()));
        }
    }

    // A damaged state is stored as an unfinished import, which releases before 0.2.0 discard, plus one byte.
    private void readState(ByteReader reader) {
        boolean isIncomplete = reader.readBoolean();
        long storedIndex = reader.readVarLong();
        byte[] storedHeader = reader.readBytes();
        mutationLog.readState(reader);
        if (reader.hasRemaining() || shard.isDamaged(partition)) {
            suspendedState = new SuspendedState(storedIndex, storedHeader);
            if (reader.hasRemaining() && reader.readByte() == INCONSISTENT_MARK) {
                rangeRepair.markInconsistent();
            }
            shard.addDamage(partition, "an earlier run found damage: partition=" + partition);
        } else if (isIncomplete) {
            clear();
        } else {
            appliedIndex = storedIndex;
            durableIndex = storedIndex;
            header = storedHeader;
        }
    }

    /** Adds the unflushed changes to {@code flush}, and returns whether it will update the durable index. */
    boolean freezeChanges(List<FrozenChanges> flush) {
        if (!isDirty) {
            // Garbage collection relocates the documents of idle partitions too.
            documents.freezeChanges(flush);
            return false;
        }
        if (isPurgePending) {
            isPurgePending = false;
            undurablePurgeCount++;
            flush.add(new FrozenChanges(this::deleteInternalSpaces, () -> undurablePurgeCount--));
        }
        components.forEach(component -> component.freezeChanges(flush));
        var writer = new ByteWriter();
        boolean isUnusable = shard.isDamaged(partition) || rangeRepair.isInconsistent();
        writer.writeBoolean(isImporting || isUnusable);
        writer.writeVarLong(getRetainedIndex());
        writer.writeBytes(getRetainedHeader());
        mutationLog.writeState(writer);
        if (isUnusable) {
            writer.writeByte(rangeRepair.isInconsistent() ? INCONSISTENT_MARK : DAMAGED_MARK);
        }
        flush.add(new FrozenChanges(
                batch -> batch.putValue(stateKey, writer.toByteArray()), () -> durableIndex = frozenIndex));
        frozenIndex = appliedIndex;
        isDirty = false;
        return true;
    }

    private void deleteInternalSpaces(KeyValueStore.Batch batch) {
        for (int spaceId = TABLE_COUNT; spaceId < KeySpace.PARTITION_SPACE_COUNT; spaceId++) {
            var space = new KeySpace(partition, spaceId);
            batch.deleteRange(space.getStartKey(), space.getEndKey());
        }
    }
}

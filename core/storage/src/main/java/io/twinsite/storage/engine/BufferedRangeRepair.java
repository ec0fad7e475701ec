package io.twinsite.storage.engine;

import io.twinsite.model.Mutation;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.RangeCopy;
import io.twinsite.storage.RangeRepair;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeyRangeSet;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader.Cursor;
import io.twinsite.storage.keyvalue.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Repairs a partition's lost key ranges with its next flush.
 *
 * <p>A log entry writes records without reading them. A table's copy from a later applied index therefore equals the
 * lost records once this replica has applied the entries up to that index, and it serves nothing earlier. A sequence
 * identifies a mutation at any index.
 */
final class BufferedRangeRepair implements RangeRepair, BufferedComponent {
    private static final int STEP_BYTES = 256 << 10;
    private static final int BYTES_PER_RECORD = 256;

    private final BufferedPartition partition;
    private final KeyValueStore store;
    private final KeySpace mutationSpace;
    private final BufferedTable spilledMutations;
    private final List<Consumer<KeyValueStore.Batch>> pendingWrites = new ArrayList<>();
    private int undurableWriteCount;
    private boolean isInconsistent;

    BufferedRangeRepair(
            BufferedPartition partition, KeyValueStore store, KeySpace mutationSpace, BufferedTable spilledMutations) {
        this.partition = partition;
        this.store = store;
        this.mutationSpace = mutationSpace;
        this.spilledMutations = spilledMutations;
    }

    @Override
    public long getResumableIndex() {
        return partition.getDocuments().canRewriteIndex() ? partition.getRetainedIndex() : 0;
    }

    @Override
    public byte[] getResumableHeader() {
        return partition.getRetainedHeader();
    }

    @Override
    public List<KeyRange> listLostRanges() {
        KeyRange backlogRange = getBacklogRange(partition.getMutationLog().getFirstSequence());
        return Objects.requireNonNullElse(store.listLostRanges(mutationSpace.partition()), List.<KeyRange>of()).stream()
                .map(range -> isInTable(range) ? range : range.intersectRange(backlogRange))
                .filter(range -> !range.isEmpty())
                .toList();
    }

    @Override
    public @Nullable List<KeyRange> findLostTableRanges(int tableId) {
        List<KeyRange> lostRanges = store.listLostRanges(mutationSpace.partition());
        return lostRanges == null
                ? null
                : lostRanges.stream()
                        .filter(range -> KeySpace.getSpaceId(range.fromKey()) == tableId)
                        .toList();
    }

    @Override
    public @Nullable List<KeyRange> pollLostRanges() {
        List<KeyRange> lostRanges = undurableWriteCount > 0 ? null : store.listLostRanges(mutationSpace.partition());
        if (lostRanges == null) {
            return null;
        }
        var knownRanges = new KeyRangeSet();
        lostRanges.stream().filter(range -> !isInTable(range)).forEach(knownRanges::addRange);
        knownRanges.removeRange(getBacklogRange(partition.getMutationLog().getFirstSequence()));
        if (knownRanges.isEmpty()) {
            return lostRanges;
        }
        // Every flush writes the header.
        addWrite(batch -> knownRanges.listRanges().forEach(range -> batch.deleteRange(range.fromKey(), range.toKey())));
        if (lostRanges.stream().anyMatch(range -> KeySpace.getSpaceId(range.fromKey()) >= KeySpace.INDEX_BLOCKS)) {
            partition.getDocuments().rewriteIndex();
        }
        return null;
    }

    @Override
    public @Nullable RangeCopy readCopy(KeyRange range) {
        List<KeyRange> lostRanges = store.listLostRanges(mutationSpace.partition());
        if (lostRanges == null) {
            return null;
        }
        var intactRanges = new KeyRangeSet();
        if (partition.getRetainedIndex() > 0 && !isInconsistent) {
            intactRanges.addRange(isInTable(range) ? range : range.intersectRange(getBacklogRange(0)));
            lostRanges.forEach(intactRanges::removeRange);
        }
        return intactRanges.isEmpty()
                ? createCopy(range.fromKey(), range.fromKey(), List.of())
                : readIntactRange(intactRanges.listRanges().getFirst());
    }

    @Override
    public boolean tryWriteCopy(RangeCopy copy) {
        KeyRange range = copy.range();
        List<KeyRange> lostRanges = pollLostRanges();
        if (range.isEmpty()
                || lostRanges == null
                || lostRanges.stream().noneMatch(lost -> lost.containsRange(range))
                || (isInTable(range) && copy.appliedIndex() < partition.getRetainedIndex())) {
            return false;
        }
        partition.getMutationLog().trimThrough(copy.firstSequence() - 1);
        addWrite(batch -> {
            batch.deleteRange(range.fromKey(), range.toKey());
            copy.records().forEach(record -> batch.putValue(record.key(), record.value()));
        });
        return true;
    }

    @Override
    public void acceptLoss(List<KeyRange> ranges) {
        markInconsistent();
        addWrite(batch -> ranges.forEach(batch::acceptLoss));
    }

    @Override
    public boolean isInconsistent() {
        return isInconsistent;
    }

    @Override
    public long fillBacklogGaps(long fromSequence, LongFunction<Mutation> placeholderFactory) {
        long endSequence = partition.getMutationLog().getLastSequence() + 1;
        long sequence = fromSequence;
        List<TableRecord> chunks =
                spilledMutations.scanRecords(encodeSuffix(sequence), null, Integer.MAX_VALUE, STEP_BYTES);
        long gapEndSequence = chunks.isEmpty() ? endSequence : 0;
        for (TableRecord chunk : chunks) {
            long firstSequence =
                    MutationChunk.decodeMutations(chunk.value()).getFirst().sequence();
            if (firstSequence > sequence) {
                gapEndSequence = firstSequence;
                break;
            }
            sequence = KeySpace.getNumber(mutationSpace.createKey(chunk.key())) + 1;
        }
        for (int count = 0; sequence < gapEndSequence && count < STEP_BYTES / BYTES_PER_RECORD; count++, sequence++) {
            spilledMutations.putRecord(encodeSuffix(sequence), encodeChunk(placeholderFactory.apply(sequence)));
            partition.markDirty();
        }
        return sequence;
    }

    @Override
    public void resumeState() {
        partition.resumeState();
    }

    @Override
    public void markConsistent() {
        isInconsistent = false;
        partition.markDirty();
    }

    void markInconsistent() {
        isInconsistent = true;
    }

    @Override
    public void freezeChanges(List<FrozenChanges> flush) {
        pendingWrites.forEach(write -> flush.add(new FrozenChanges(write, () -> {})));
        pendingWrites.clear();
    }

    @Override
    public void clear() {
        pendingWrites.clear();
        isInconsistent = false;
    }

    private void addWrite(Consumer<KeyValueStore.Batch> write) {
        pendingWrites.add(write);
        undurableWriteCount++;
        partition.markDirty();
        partition.requestFlush(() -> undurableWriteCount--);
    }

    private RangeCopy readIntactRange(KeyRange range) {
        var records = new ArrayList<TableRecord>();
        try (Cursor cursor = isInTable(range) ? openTableCursor(range) : openBacklogCursor(range)) {
            for (long byteCount = 0; byteCount < STEP_BYTES; ) {
                TableRecord record = cursor.readNext();
                if (record == null) {
                    return createCopy(range.fromKey(), range.toKey(), records);
                }
                records.add(record);
                byteCount += BYTES_PER_RECORD + record.value().length;
            }
        }
        return createCopy(range.fromKey(), KeySpace.getNextKey(records.getLast().key()), records);
    }

    private Cursor openTableCursor(KeyRange range) {
        int tableId = KeySpace.getSpaceId(range.fromKey());
        byte[] toSuffix = KeySpace.getSpaceId(range.toKey()) == tableId ? KeySpace.getSuffix(range.toKey()) : null;
        return partition.getTable(tableId).openCursor(KeySpace.getSuffix(range.fromKey()), toSuffix);
    }

    // Each replica divides its backlog into different chunks, so a copy has one chunk per mutation.
    private Cursor openBacklogCursor(KeyRange range) {
        MutationLog log = partition.getMutationLog();
        var sequences = LongStream.range(
                        Math.max(log.getFirstSequence(), KeySpace.getNumber(range.fromKey())),
                        KeySpace.getNumber(range.toKey()))
                .iterator();
        return () -> {
            if (!sequences.hasNext()) {
                return null;
            }
            Mutation mutation = log.readMutations(sequences.nextLong(), 1).getFirst();
            return new TableRecord(mutationSpace.createKey(mutation.sequence()), encodeChunk(mutation));
        };
    }

    private RangeCopy createCopy(byte[] fromKey, byte[] toKey, List<TableRecord> records) {
        return new RangeCopy(
                new KeyRange(fromKey, toKey),
                partition.getRetainedIndex(),
                partition.getMutationLog().getFirstSequence(),
                records);
    }

    private KeyRange getBacklogRange(long fromSequence) {
        return new KeyRange(
                mutationSpace.createKey(fromSequence),
                mutationSpace.createKey(partition.getMutationLog().getLastSequence() + 1));
    }

    private byte[] encodeSuffix(long sequence) {
        return KeySpace.getSuffix(mutationSpace.createKey(sequence));
    }

    private static byte[] encodeChunk(Mutation mutation) {
        return MutationChunk.of(List.of(mutation)).toByteArray();
    }

    private static boolean isInTable(KeyRange range) {
        return KeySpace.getSpaceId(range.fromKey()) < PartitionStorage.TABLE_COUNT;
    }
}

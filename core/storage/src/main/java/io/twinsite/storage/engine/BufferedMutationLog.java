package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.HeapSizes;
import io.twinsite.model.Mutation;
import io.twinsite.model.RecordView;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.keyvalue.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest mutations in memory, and spills those that outlive a flush to the store, which holds each {@link
 * MutationChunk} under its last sequence. The first chunk may begin with trimmed entries.
 */
final class BufferedMutationLog implements MutationLog, BufferedComponent {
    /** Range tombstones slow the store's reads, so shorter ranges are deleted key by key. */
    private static final int MIN_RANGE_DELETE_COUNT = 512;

    private final KeySpace space;
    private final BufferedTable spilledChunks;
    private final UnflushedBytes unflushedBytes;

    // Invariant: the entries are, in order, those that only spilledChunks holds, bufferedChunks, and openChunk.
    private final TreeMap<Long, MutationChunk> bufferedChunks = new TreeMap<>();
    private final OpenChunk openChunk = new OpenChunk();

    /** The closed chunk that the latest replacements changed. It is encoded once, before any other access. */
    private @Nullable List<Mutation> editedChunk;

    private BlockSizes blockSizes = new BlockSizes();
    private long firstSequence = 1;
    private long nextSequence = 1;

    // The store holds [frozenFirstSequence, frozenNextSequence) once the flush in progress, if any, completes.
    private long frozenFirstSequence = 1;
    private long frozenNextSequence = 1;

    BufferedMutationLog(KeySpace space, BufferedTable spilledChunks, UnflushedBytes unflushedBytes) {
        this.space = space;
        this.spilledChunks = spilledChunks;
        this.unflushedBytes = unflushedBytes;
    }

    @Override
    public void appendMutation(Mutation mutation) {
        requireNextSequence(mutation.sequence());
        int sizeBytes = mutation.getSizeBytes();
        if (sizeBytes >= MutationChunk.MAX_BYTES) {
            // A large body gets a chunk of its own, so that reading its neighbors does not load it.
            closeOpenChunk();
            bufferedChunks.put(nextSequence, MutationChunk.of(List.of(mutation)));
        } else {
            openChunk.addMutation(mutation);
        }
        finishAppend(sizeBytes);
    }

    @Override
    public void appendWrite(long sequence, RecordView document, long createdMillis) {
        int sizeBytes = Mutation.getSizeBytes(document);
        if (sizeBytes >= MutationChunk.MAX_BYTES) {
            appendMutation(Mutation.ofWrite(sequence, document.decodeDocument(), createdMillis));
            return;
        }
        requireNextSequence(sequence);
        openChunk.addWrite(sequence, document, createdMillis);
        finishAppend(sizeBytes);
    }

    /** Makes the positive {@code sequence} the next one if the log is empty, and returns whether it is the next. */
    boolean tryContinueAt(long sequence) {
        if (sequence != nextSequence && sequence > 0 && firstSequence == nextSequence) {
            resetTo(sequence);
        }
        return sequence == nextSequence;
    }

    @Override
    public List<Mutation> readMutations(long fromSequence, int maxBytes) {
        saveEditedChunk();
        var page = new Page(Math.max(fromSequence, firstSequence), maxBytes);
        if (page.nextSequence < getFirstOpenSequence()) {
            readClosedChunks(page.nextSequence, page::addEntries);
        }
        while (page.hasRoom() && page.nextSequence < nextSequence) {
            page.addEntry(openChunk.getMutation((int) (page.nextSequence - getFirstOpenSequence())));
        }
        return page.mutations;
    }

    @Override
    public void replaceMutation(Mutation mutation) {
        long sequence = mutation.sequence();
        if (sequence < firstSequence || sequence >= nextSequence) {
            return;
        }
        if (sequence >= getFirstOpenSequence()) {
            closeOpenChunk();
        }
        List<Mutation> chunk = editChunk(sequence);
        Mutation replaced = chunk.set((int) (sequence - chunk.getFirst().sequence()), mutation);
        resizeEntry(sequence, replaced.getSizeBytes(), mutation.getSizeBytes());
    }

    @Override
    public void trimThrough(long sequence) {
        long newFirstSequence = Math.min(sequence, getLastSequence()) + 1;
        if (newFirstSequence <= firstSequence) {
            return;
        }
        saveEditedChunk();
        long bufferedSequence = getFirstBufferedSequence();
        trimBufferedEntries(bufferedSequence, newFirstSequence);
        blockSizes.dropBlocksBefore(newFirstSequence);
        long oldFirstSequence = firstSequence;
        firstSequence = newFirstSequence;
        if (newFirstSequence < bufferedSequence) {
            blockSizes.prorateFirstBlock(oldFirstSequence, newFirstSequence, nextSequence);
        } else if (oldFirstSequence < bufferedSequence) {
            recountSizes();
        }
    }

    @Override
    public long getFirstSequence() {
        return firstSequence;
    }

    @Override
    public long getLastSequence() {
        return nextSequence - 1;
    }

    @Override
    public long getSizeBytes() {
        return blockSizes.getTotalBytes();
    }

    @Override
    public void freezeChanges(List<FrozenChanges> flush) {
        saveEditedChunk();
        closeOpenChunk();
        spilledChunks.freezeChanges(flush);
        long deleteFromSequence = frozenFirstSequence;
        long deleteToSequence = Math.min(firstSequence, frozenNextSequence);
        var newChunks = new TreeMap<>(bufferedChunks);
        markRangeFrozen();
        flush.add(new FrozenChanges(
                batch -> {
                    deleteChunks(batch, deleteFromSequence, deleteToSequence);
                    newChunks.forEach((lastSequence, chunk) ->
                            batch.putValue(space.createKey(lastSequence), chunk.toByteArray()));
                },
                () -> bufferedChunks.headMap(frozenNextSequence).clear()));
    }

    @Override
    public void clear() {
        resetTo(1);
    }

    void writeState(ByteWriter writer) {
        writer.writeVarLong(firstSequence);
        writer.writeVarLong(nextSequence);
        blockSizes.writeTo(writer);
    }

    void readState(ByteReader reader) {
        firstSequence = reader.readVarLong();
        nextSequence = reader.readVarLong();
        blockSizes = BlockSizes.readFrom(reader);
        markRangeFrozen();
    }

    /** Returns a copy for reading entries that later writes and flushes do not change. */
    MutationLog copyOnto(KeyValueReader storeSnapshot) {
        saveEditedChunk();
        var copy = new BufferedMutationLog(space, spilledChunks.copyOnto(storeSnapshot), new UnflushedBytes());
        copy.bufferedChunks.putAll(bufferedChunks);
        copyOpenChunkTo(copy.bufferedChunks);
        copy.firstSequence = firstSequence;
        copy.nextSequence = nextSequence;
        return copy;
    }

    private void resetTo(long sequence) {
        if (frozenFirstSequence < frozenNextSequence) {
            spilledChunks.deleteKeySpace();
        }
        bufferedChunks.clear();
        openChunk.clear();
        editedChunk = null;
        firstSequence = sequence;
        nextSequence = sequence;
        recountSizes();
        markRangeFrozen();
    }

    private void markRangeFrozen() {
        frozenFirstSequence = firstSequence;
        frozenNextSequence = nextSequence;
    }

    private void requireNextSequence(long sequence) {
        if (!tryContinueAt(sequence)) {
            throw new IllegalArgumentException("mutation sequences must be consecutive: sequence=%d, lastSequence=%d"
                    .formatted(sequence, getLastSequence()));
        }
    }

    private void finishAppend(int sizeBytes) {
        resizeEntry(nextSequence++, 0, sizeBytes);
        if (openChunk.isFull()) {
            closeOpenChunk();
        }
    }

    private long getFirstOpenSequence() {
        return nextSequence - openChunk.getEntryCount();
    }

    /** Returns the first retained sequence that is in memory. */
    private long getFirstBufferedSequence() {
        return bufferedChunks.isEmpty()
                ? getFirstOpenSequence()
                : Math.max(firstSequence, bufferedChunks.firstEntry().getValue().getFirstSequence());
    }

    private int getBufferedEntryBytes(long sequence) {
        return sequence >= getFirstOpenSequence()
                ? openChunk.getEntryBytes((int) (sequence - getFirstOpenSequence()))
                : bufferedChunks.ceilingEntry(sequence).getValue().getEntryBytes(sequence);
    }

    private void resizeEntry(long sequence, int oldBytes, int newBytes) {
        blockSizes.addBytes(sequence, newBytes - oldBytes);
        if (sequence >= frozenNextSequence) {
            unflushedBytes.addBacklogBytes(
                    HeapSizes.estimateArrayBytes(newBytes) - HeapSizes.estimateArrayBytes(oldBytes));
        }
    }

    /** Makes the sizes exact. No retained entry may be spilled. */
    private void recountSizes() {
        blockSizes = new BlockSizes();
        blockSizes.dropBlocksBefore(firstSequence);
        for (long sequence = firstSequence; sequence < nextSequence; sequence++) {
            blockSizes.addBytes(sequence, getBufferedEntryBytes(sequence));
        }
    }

    private void trimBufferedEntries(long fromSequence, long toSequence) {
        long openSequence = getFirstOpenSequence();
        for (long sequence = fromSequence; sequence < toSequence; sequence++) {
            resizeEntry(sequence, getBufferedEntryBytes(sequence), 0);
        }
        while (!bufferedChunks.isEmpty() && bufferedChunks.firstKey() < toSequence) {
            bufferedChunks.pollFirstEntry();
        }
        if (toSequence > openSequence) {
            openChunk.removeFirstEntries((int) (toSequence - openSequence));
        }
    }

    private void closeOpenChunk() {
        copyOpenChunkTo(bufferedChunks);
        openChunk.clear();
    }

    private void copyOpenChunkTo(Map<Long, MutationChunk> chunks) {
        if (openChunk.getEntryCount() > 0) {
            chunks.put(getLastSequence(), openChunk.copyEntries(getFirstOpenSequence()));
        }
    }

    /** Returns the modifiable entries of the closed chunk that holds {@code sequence}. */
    private List<Mutation> editChunk(long sequence) {
        if (editedChunk == null
                || sequence < editedChunk.getFirst().sequence()
                || sequence > editedChunk.getLast().sequence()) {
            saveEditedChunk();
            var mutations = new ArrayList<Mutation>();
            readClosedChunks(sequence, chunk -> {
                mutations.addAll(chunk);
                return false;
            });
            editedChunk = mutations;
        }
        return editedChunk;
    }

    private void saveEditedChunk() {
        if (editedChunk == null) {
            return;
        }
        long lastSequence = editedChunk.getLast().sequence();
        var chunk = MutationChunk.of(editedChunk);
        editedChunk = null;
        bufferedChunks.replace(lastSequence, chunk);
        if (lastSequence < frozenNextSequence) {
            spilledChunks.putRecord(encodeSequence(lastSequence), chunk.toByteArray());
        }
    }

    /** Passes the closed chunks, from the one that holds {@code fromSequence}, until {@code consumer} returns false. */
    private void readClosedChunks(long fromSequence, Predicate<List<Mutation>> consumer) {
        long bufferedSequence = getFirstBufferedSequence();
        if (fromSequence < bufferedSequence && !readSpilledChunks(fromSequence, bufferedSequence, consumer)) {
            return;
        }
        for (MutationChunk chunk : bufferedChunks.tailMap(fromSequence).values()) {
            if (!consumer.test(chunk.getMutations())) {
                return;
            }
        }
    }

    /** Passes the chunks of [fromSequence, toSequence), and returns false as soon as {@code consumer} does. */
    private boolean readSpilledChunks(long fromSequence, long toSequence, Predicate<List<Mutation>> consumer) {
        try (var cursor = spilledChunks.openCursor(encodeSequence(fromSequence), encodeSequence(toSequence))) {
            for (long sequence = fromSequence; sequence < toSequence; ) {
                var record = cursor.readNext();
                List<Mutation> chunk = record == null ? List.of() : MutationChunk.decodeMutations(record.value());
                if (chunk.isEmpty() || chunk.getFirst().sequence() > sequence) {
                    throw new DamagedPartitionException(
                            space.partition(),
                            "mutation log entry is missing: partition=%d, sequence=%d"
                                    .formatted(space.partition(), sequence));
                }
                if (!consumer.test(chunk)) {
                    return false;
                }
                sequence = chunk.getLast().sequence() + 1;
            }
        }
        return true;
    }

    private void deleteChunks(KeyValueStore.Batch batch, long fromSequence, long toSequence) {
        if (toSequence - fromSequence >= MIN_RANGE_DELETE_COUNT) {
            batch.deleteRange(space.createKey(fromSequence), space.createKey(toSequence));
            return;
        }
        for (long sequence = fromSequence; sequence < toSequence; sequence++) {
            batch.deleteValue(space.createKey(sequence));
        }
    }

    private static byte[] encodeSequence(long sequence) {
        return ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
    }

    /** Collects consecutive entries up to a size. */
    private static final class Page {
        final List<Mutation> mutations = new ArrayList<>();
        long nextSequence;
        private long remainingBytes;

        Page(long firstSequence, int maxBytes) {
            nextSequence = firstSequence;
            remainingBytes = Math.max(maxBytes, 1);
        }

        /** Adds the entries of {@code chunk} from {@link #nextSequence} on, and returns whether there is room for more. */
        boolean addEntries(List<Mutation> chunk) {
            long index = chunk.isEmpty() ? 0 : nextSequence - chunk.getFirst().sequence();
            for (; hasRoom() && index < chunk.size(); index++) {
                addEntry(chunk.get((int) index));
            }
            return hasRoom();
        }

        void addEntry(Mutation mutation) {
            mutations.add(mutation);
            remainingBytes -= mutation.getSizeBytes();
            nextSequence++;
        }

        boolean hasRoom() {
            return remainingBytes > 0;
        }
    }
}

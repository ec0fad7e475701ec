package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.HeapSizes;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.MutationViews;
import io.twinsite.model.RecordView;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueReader;
import io.twinsite.storage.keyvalue.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest mutations in memory, and spills those that outlive a flush to the store, which holds each {@link
 * MutationChunk} under its last sequence. The first chunk may begin with trimmed entries.
 */
final class BufferedMutationLog implements MutationLog, BufferedComponent {
    /** Range tombstones slow the store's reads, so shorter ranges are deleted key by key. */
    private static final int MIN_RANGE_DELETE_COUNT = 512;

    private static final byte[] NO_BYTES = {};

    private final KeySpace space;
    private final BufferedTable spilledChunks;
    private final UnflushedBytes unflushedBytes;

    // Invariant: the entries are, in order, those that only spilledChunks holds, and bufferedChunks.
    private final BufferedChunks bufferedChunks = new BufferedChunks();
    private final ByteReader chunkReader = new ByteReader(NO_BYTES);

    /** The closed chunk that the latest replacements changed. It is encoded once, before any other access. */
    private @Nullable List<Mutation> editedChunk;

    private BlockSizes blockSizes = new BlockSizes();
    private long firstSequence = 1;
    private long nextSequence = 1;

    // The store holds [frozenFirstSequence, frozenNextSequence) once the flush in progress, if any, completes.
    private long frozenFirstSequence = 1;
    private long frozenNextSequence = 1;

    /** False only for a sequence under which the store holds no chunk. It knows the chunks of the latest flush. */
    private LongPredicate mayBeChunkKey = _ -> true;

    @FunctionalInterface
    private interface SizeVisitor {
        void visitEntry(long sequence, int sizeBytes);
    }

    BufferedMutationLog(KeySpace space, BufferedTable spilledChunks, UnflushedBytes unflushedBytes) {
        this.space = space;
        this.spilledChunks = spilledChunks;
        this.unflushedBytes = unflushedBytes;
    }

    @Override
    public void appendMutation(Mutation mutation) {
        reserveEntry(mutation.sequence(), mutation.getSizeBytes()).addMutation(mutation);
    }

    @Override
    public void appendWrite(long sequence, RecordView document, long createdMillis) {
        reserveEntry(sequence, Mutation.getSizeBytes(document)).addWrite(sequence, document, createdMillis);
    }

    /** Makes the positive {@code sequence} the next one if the log is empty, and returns whether it is the next. */
    boolean tryContinueAt(long sequence) {
        if (sequence != nextSequence && sequence > 0 && firstSequence == nextSequence) {
            resetTo(sequence);
        }
        return sequence == nextSequence;
    }

    @Override
    public void viewMutations(long fromSequence, int maxBytes, MutationViews page) {
        saveEditedChunk();
        page.clear();
        long startSequence = Math.max(fromSequence, firstSequence);
        long remainingBytes = Math.max(maxBytes, 1);
        if (startSequence < nextSequence && startSequence < getFirstBufferedSequence()) {
            remainingBytes = viewSpilledEntries(startSequence, remainingBytes, page);
        }
        while (remainingBytes > 0 && startSequence + page.size() < nextSequence) {
            long sequence = startSequence + page.size();
            ByteReader entries = bufferedChunks.getChunk(sequence).openEntries(sequence, chunkReader);
            remainingBytes = viewEntries(entries, sequence, remainingBytes, page);
        }
        chunkReader.wrap(NO_BYTES, 0, 0);
    }

    @Override
    public void replaceMutation(Mutation mutation) {
        long sequence = mutation.sequence();
        if (sequence < firstSequence || sequence >= nextSequence) {
            return;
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
        visitBufferedSizes(
                bufferedSequence,
                newFirstSequence,
                (entrySequence, sizeBytes) -> resizeEntry(entrySequence, sizeBytes, 0));
        bufferedChunks.removeChunksBefore(newFirstSequence);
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
        spilledChunks.freezeChanges(flush);
        long deleteFromSequence = frozenFirstSequence;
        long deleteToSequence = Math.min(firstSequence, frozenNextSequence);
        var newChunks = bufferedChunks.sealChunks(firstSequence);
        LongPredicate mayBeOldKey = mayBeChunkKey;
        long firstNewSequence = frozenNextSequence;
        long[] newKeys = newChunks.keySet().stream().mapToLong(Long::longValue).toArray();
        markRangeFrozen();
        mayBeChunkKey = sequence -> sequence < firstNewSequence || Arrays.binarySearch(newKeys, sequence) >= 0;
        flush.add(new FrozenChanges(
                batch -> {
                    deleteChunks(batch, deleteFromSequence, deleteToSequence, mayBeOldKey);
                    newChunks.forEach((lastSequence, chunk) ->
                            batch.putValue(space.createKey(lastSequence), chunk.toByteArray()));
                },
                () -> bufferedChunks.removeChunksBefore(frozenNextSequence)));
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
        copy.bufferedChunks.addSealedChunks(bufferedChunks.sealChunks(firstSequence));
        copy.firstSequence = firstSequence;
        copy.nextSequence = nextSequence;
        return copy;
    }

    private void resetTo(long sequence) {
        if (frozenFirstSequence < frozenNextSequence) {
            spilledChunks.deleteKeySpace();
        }
        bufferedChunks.removeChunksBefore(Long.MAX_VALUE);
        editedChunk = null;
        firstSequence = sequence;
        nextSequence = sequence;
        recountSizes();
        markRangeFrozen();
    }

    private void markRangeFrozen() {
        frozenFirstSequence = firstSequence;
        frozenNextSequence = nextSequence;
        mayBeChunkKey = _ -> true;
    }

    private MutationChunk reserveEntry(long sequence, int sizeBytes) {
        if (!tryContinueAt(sequence)) {
            throw new IllegalArgumentException("mutation sequences must be consecutive: sequence=%d, lastSequence=%d"
                    .formatted(sequence, getLastSequence()));
        }
        resizeEntry(nextSequence++, 0, sizeBytes);
        return bufferedChunks.reserveEntry(sequence, sizeBytes);
    }

    /** Returns the first retained sequence that is in memory. */
    private long getFirstBufferedSequence() {
        return Math.max(firstSequence, bufferedChunks.getFirstSequence(nextSequence));
    }

    private void visitBufferedSizes(long fromSequence, long toSequence, SizeVisitor visitor) {
        for (long sequence = fromSequence; sequence < toSequence; ) {
            MutationChunk chunk = bufferedChunks.getChunk(sequence);
            for (; sequence < toSequence && sequence <= chunk.getLastSequence(); sequence++) {
                visitor.visitEntry(sequence, chunk.getEntryBytes(sequence));
            }
        }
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
        visitBufferedSizes(firstSequence, nextSequence, blockSizes::addBytes);
    }

    /** Returns the modifiable entries of the closed chunk that holds {@code sequence}. */
    private List<Mutation> editChunk(long sequence) {
        if (editedChunk == null
                || sequence < editedChunk.getFirst().sequence()
                || sequence > editedChunk.getLast().sequence()) {
            saveEditedChunk();
            editedChunk = MutationChunk.decodeMutations(openClosedChunk(sequence));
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
        bufferedChunks.replaceChunk(chunk);
        if (lastSequence < frozenNextSequence) {
            spilledChunks.putRecord(encodeSequence(lastSequence), chunk.toByteArray());
        }
    }

    /** Returns all entries of the chunk that holds {@code sequence}, to which none will be added. */
    private ByteReader openClosedChunk(long sequence) {
        long bufferedSequence = getFirstBufferedSequence();
        if (sequence >= bufferedSequence) {
            MutationChunk chunk = bufferedChunks.getClosedChunk(sequence);
            return chunk.openEntries(chunk.getFirstSequence(), new ByteReader(NO_BYTES));
        }
        try (var cursor = spilledChunks.openCursor(encodeSequence(sequence), encodeSequence(bufferedSequence))) {
            return openSpilledChunk(cursor.readNext(), sequence);
        }
    }

    /** Fills the empty {@code page} with the entries that are not in memory, and returns the rest of {@code maxBytes}. */
    private long viewSpilledEntries(long fromSequence, long maxBytes, MutationViews page) {
        long toSequence = getFirstBufferedSequence();
        long remainingBytes = maxBytes;
        try (var cursor = spilledChunks.openCursor(encodeSequence(fromSequence), encodeSequence(toSequence))) {
            while (remainingBytes > 0 && fromSequence + page.size() < toSequence) {
                long sequence = fromSequence + page.size();
                ByteReader entries = openSpilledChunk(cursor.readNext(), sequence);
                remainingBytes = viewEntries(entries, sequence, remainingBytes, page);
            }
        }
        return remainingBytes;
    }

    private ByteReader openSpilledChunk(@Nullable TableRecord chunk, long sequence) {
        if (chunk == null || chunk.value().length == 0 || new ByteReader(chunk.value()).readVarLong() > sequence) {
            throw new DamagedPartitionException(
                    space.partition(),
                    "mutation log entry is missing: partition=%d, sequence=%d".formatted(space.partition(), sequence));
        }
        return new ByteReader(chunk.value());
    }

    /** Adds the {@code entries} from {@code fromSequence} until they reach {@code maxBytes}, and returns the rest of that. */
    private static long viewEntries(ByteReader entries, long fromSequence, long maxBytes, MutationViews page) {
        long remainingBytes = maxBytes;
        while (remainingBytes > 0 && entries.hasRemaining()) {
            MutationView entry = page.addView().wrap(entries);
            if (entry.getSequence() < fromSequence) {
                page.truncateTo(page.size() - 1);
            } else {
                remainingBytes -= entry.getSizeBytes();
            }
        }
        return remainingBytes;
    }

    private void deleteChunks(KeyValueStore.Batch batch, long fromSequence, long toSequence, LongPredicate mayBeKey) {
        if (toSequence - fromSequence >= MIN_RANGE_DELETE_COUNT) {
            batch.deleteRange(space.createKey(fromSequence), space.createKey(toSequence));
            return;
        }
        for (long sequence = fromSequence; sequence < toSequence; sequence++) {
            if (mayBeKey.test(sequence)) {
                batch.deleteValue(space.createKey(sequence));
            }
        }
    }

    private static byte[] encodeSequence(long sequence) {
        return ByteBuffer.allocate(Long.BYTES).putLong(sequence).array();
    }
}

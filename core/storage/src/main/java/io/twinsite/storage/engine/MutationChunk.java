package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
import io.twinsite.model.RecordView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive log entries that the store keeps as one value: their concatenated encodings. The shard's thread fills a
 * chunk, and reuses it once its entries are trimmed. A sealed chunk is immutable, so other threads may read it.
 */
final class MutationChunk {
    /** The entry count at which a chunk is full. */
    static final int MAX_ENTRY_COUNT = 32;

    /** The size at which a chunk is full. */
    static final int MAX_BYTES = 32 << 10;

    /** From this many entries a chunk ends instead of doubling its array. */
    private static final int MAX_GROWING_ENTRY_COUNT = 24;

    /** An entry's encoding needs at most this much more than its {@link Mutation#getSizeBytes}. */
    private static final int HEADROOM_BYTES_PER_ENTRY = 32;

    /** The offset of each entry, and then the end of the last. */
    private final int[] offsets;

    /** The {@link Mutation#getSizeBytes} of each entry. */
    private final int[] entryBytes;

    private long firstSequence;
    private int entryCount;

    // Exactly one of these is null.
    private @Nullable ByteWriter writer;
    private volatile byte @Nullable [] sealedBytes;

    private MutationChunk(int maxEntryCount, int capacityBytes) {
        offsets = new int[maxEntryCount + 1];
        entryBytes = new int[maxEntryCount];
        writer = new ByteWriter(capacityBytes);
    }

    static MutationChunk createEmpty() {
        return new MutationChunk(MAX_ENTRY_COUNT, 0);
    }

    /** Returns an empty chunk for {@code entryCount} entries with a total {@link Mutation#getSizeBytes} of {@code sizeBytes}. */
    static MutationChunk createForEntries(int entryCount, long sizeBytes) {
        return new MutationChunk(entryCount, Math.toIntExact(sizeBytes) + entryCount * HEADROOM_BYTES_PER_ENTRY);
    }

    /** Returns a sealed chunk of {@code mutations}, which must not be empty. */
    static MutationChunk of(List<Mutation> mutations) {
        var chunk = createForEntries(mutations.size(), MutationRanges.sumSizeBytes(mutations));
        mutations.forEach(chunk::addMutation);
        chunk.seal();
        return chunk;
    }

    /** Decodes a result of {@link #toByteArray}. */
    static List<Mutation> decodeMutations(byte[] bytes) {
        return decodeMutations(new ByteReader(bytes));
    }

    static List<Mutation> decodeMutations(ByteReader entries) {
        var mutations = new ArrayList<Mutation>(MAX_ENTRY_COUNT);
        while (entries.hasRemaining()) {
            mutations.add(Mutation.readFrom(entries));
        }
        return mutations;
    }

    /** Returns an empty chunk for entries of the same mean size as this one's. */
    MutationChunk createSuccessor() {
        // A flush or a large entry has ended a short chunk, and the log may stay idle.
        int capacityBytes = entryCount < MAX_GROWING_ENTRY_COUNT
                ? getEncodedBytes()
                : Math.min(MAX_BYTES, getEncodedBytes() / entryCount * MAX_ENTRY_COUNT);
        return new MutationChunk(MAX_ENTRY_COUNT, capacityBytes);
    }

    boolean hasRoomFor(int sizeBytes) {
        int freeBytes = getBuffer().length - getEncodedBytes();
        return entryCount < MAX_ENTRY_COUNT
                && getEncodedBytes() + sizeBytes <= MAX_BYTES
                && (entryCount < MAX_GROWING_ENTRY_COUNT || sizeBytes + HEADROOM_BYTES_PER_ENTRY <= freeBytes);
    }

    void addMutation(Mutation mutation) {
        mutation.writeTo(requireWriter());
        finishEntry(mutation.sequence(), mutation.getSizeBytes());
    }

    void addWrite(long sequence, RecordView document, long createdMillis) {
        Mutation.encodeWrite(sequence, document, createdMillis, requireWriter());
        finishEntry(sequence, Mutation.getSizeBytes(document));
    }

    boolean isEmpty() {
        return entryCount == 0;
    }

    /** Requires an entry. */
    long getFirstSequence() {
        return firstSequence;
    }

    /** Requires an entry. */
    long getLastSequence() {
        return firstSequence + entryCount - 1;
    }

    /** Returns the {@link Mutation#getSizeBytes} of the entry at {@code sequence}. */
    int getEntryBytes(long sequence) {
        return entryBytes[getIndex(sequence)];
    }

    /** Positions {@code reader} on the entries from {@code sequence}, and returns it. */
    ByteReader openEntries(long sequence, ByteReader reader) {
        int offset = offsets[getIndex(sequence)];
        return reader.wrap(getBuffer(), offset, getEncodedBytes() - offset);
    }

    /** Removes the entries before {@code sequence}, which the chunk must reach. Does nothing if it is sealed. */
    void removeEntriesBefore(long sequence) {
        if (writer == null || sequence <= firstSequence) {
            return;
        }
        int removedCount = getIndex(sequence);
        int removedBytes = offsets[removedCount];
        requireWriter().removePrefix(removedBytes);
        firstSequence = sequence;
        entryCount -= removedCount;
        System.arraycopy(entryBytes, removedCount, entryBytes, 0, entryCount);
        for (int index = 0; index <= entryCount; index++) {
            offsets[index] = offsets[removedCount + index] - removedBytes;
        }
    }

    /** Empties a chunk that is not sealed. No view may read its bytes afterwards. */
    void clear() {
        requireWriter().release();
        entryCount = 0;
    }

    void seal() {
        if (writer != null) {
            sealedBytes = writer.getBuffer();
            writer = null;
        }
    }

    /** Returns whether the chunk is neither sealed nor made for one large entry. */
    boolean isReusable() {
        return writer != null && entryBytes.length == MAX_ENTRY_COUNT;
    }

    /** Returns the entries of a sealed chunk, and keeps only that array, because a flush holds all its chunks at once. */
    byte[] toByteArray() {
        byte[] bytes = Objects.requireNonNull(sealedBytes, "the chunk is not sealed");
        if (bytes.length != getEncodedBytes()) {
            bytes = Arrays.copyOf(bytes, getEncodedBytes());
            sealedBytes = bytes;
        }
        return bytes;
    }

    private void finishEntry(long sequence, int sizeBytes) {
        if (entryCount == 0) {
            firstSequence = sequence;
        }
        entryBytes[entryCount++] = sizeBytes;
        offsets[entryCount] = requireWriter().getSize();
    }

    private int getIndex(long sequence) {
        return (int) Objects.checkIndex(sequence - firstSequence, entryCount);
    }

    private int getEncodedBytes() {
        return offsets[entryCount];
    }

    private byte[] getBuffer() {
        return writer != null ? writer.getBuffer() : Objects.requireNonNull(sealedBytes);
    }

    private ByteWriter requireWriter() {
        return Objects.requireNonNull(writer, "the chunk is sealed");
    }
}

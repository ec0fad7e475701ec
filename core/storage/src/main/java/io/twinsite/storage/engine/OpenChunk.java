package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Mutation;
import io.twinsite.model.RecordView;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The newest entries of a mutation log, until they become a {@link MutationChunk}. A leader's entries stay objects, which
 * its stream reads at once. A follower's are encoded in a reused buffer.
 */
final class OpenChunk {
    private final ByteWriter writer = new ByteWriter(0);

    /** Null for an entry that {@link #writer} holds. */
    private final @Nullable Mutation[] mutations = new Mutation[MutationChunk.MAX_ENTRY_COUNT];

    private final int[] entryOffsets = new int[MutationChunk.MAX_ENTRY_COUNT];

    /** The {@link Mutation#getSizeBytes} of each entry. */
    private final int[] entryBytes = new int[MutationChunk.MAX_ENTRY_COUNT];

    private int entryCount;
    private int totalBytes;

    void addMutation(Mutation mutation) {
        mutations[entryCount] = mutation;
        startEntry(mutation.getSizeBytes());
    }

    void addWrite(long sequence, RecordView document, long createdMillis) {
        startEntry(Mutation.getSizeBytes(document));
        Mutation.encodeWrite(sequence, document, createdMillis, writer);
    }

    int getEntryCount() {
        return entryCount;
    }

    int getEntryBytes(int index) {
        return entryBytes[index];
    }

    boolean isFull() {
        return entryCount == MutationChunk.MAX_ENTRY_COUNT || totalBytes >= MutationChunk.MAX_BYTES;
    }

    Mutation getMutation(int index) {
        Mutation mutation = mutations[index];
        int offset = entryOffsets[index];
        return mutation != null
                ? mutation
                : Mutation.readFrom(new ByteReader(writer.getBuffer(), offset, writer.getSize() - offset));
    }

    void removeFirstEntries(int removedCount) {
        int removedBytes = removedCount == entryCount ? writer.getSize() : entryOffsets[removedCount];
        writer.removePrefix(removedBytes);
        entryCount -= removedCount;
        totalBytes = 0;
        for (int index = 0; index < entryCount; index++) {
            mutations[index] = mutations[removedCount + index];
            entryOffsets[index] = entryOffsets[removedCount + index] - removedBytes;
            entryBytes[index] = entryBytes[removedCount + index];
            totalBytes += entryBytes[index];
        }
        Arrays.fill(mutations, entryCount, entryCount + removedCount, null);
    }

    /** Returns a copy of the entries, of which there must be at least one. */
    MutationChunk copyEntries(long firstSequence) {
        if (Arrays.stream(mutations).anyMatch(Objects::nonNull)) {
            return MutationChunk.of(
                    IntStream.range(0, entryCount).mapToObj(this::getMutation).toList());
        }
        return new MutationChunk.Encoded(firstSequence, Arrays.copyOf(entryBytes, entryCount), writer.toByteArray());
    }

    void clear() {
        removeFirstEntries(entryCount);
    }

    private void startEntry(int sizeBytes) {
        entryOffsets[entryCount] = writer.getSize();
        entryBytes[entryCount++] = sizeBytes;
        totalBytes += sizeBytes;
    }
}

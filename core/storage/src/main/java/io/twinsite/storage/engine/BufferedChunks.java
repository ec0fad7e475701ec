package io.twinsite.storage.engine;

import io.twinsite.model.Mutation;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The chunks of a mutation log that are in memory. Chunks that are trimmed before a flush are reused, so a stream that
 * keeps up allocates none. The first chunk may begin with trimmed entries.
 */
final class BufferedChunks {
    /** By last sequence. */
    private final TreeMap<Long, MutationChunk> closedChunks = new TreeMap<>();

    /** Never more than were in use at the last trim, so an idle log keeps only its open chunk. */
    private final ArrayDeque<MutationChunk> spareChunks = new ArrayDeque<>(0);

    private MutationChunk openChunk = MutationChunk.createEmpty();

    /** Returns the chunk to which the caller must add the entry at {@code sequence}, of {@link Mutation#getSizeBytes}. */
    MutationChunk reserveEntry(long sequence, int sizeBytes) {
        if (!openChunk.hasRoomFor(sizeBytes)) {
            closeOpenChunk();
        }
        if (sizeBytes <= MutationChunk.MAX_BYTES) {
            return openChunk;
        }
        // A large body gets a chunk of its own, so that reading its neighbors does not load it.
        var chunk = MutationChunk.createForEntries(1, sizeBytes);
        closedChunks.put(sequence, chunk);
        return chunk;
    }

    /** Returns the first sequence in memory, or {@code defaultSequence} if there is none. */
    long getFirstSequence(long defaultSequence) {
        MutationChunk first =
                closedChunks.isEmpty() ? openChunk : closedChunks.firstEntry().getValue();
        return first.isEmpty() ? defaultSequence : first.getFirstSequence();
    }

    /** Returns the chunk that holds {@code sequence}, which must be in memory. */
    MutationChunk getChunk(long sequence) {
        return isOpen(sequence)
                ? openChunk
                : Objects.requireNonNull(closedChunks.ceilingEntry(sequence)).getValue();
    }

    /** Like {@link #getChunk}, for a chunk that takes no further entries. */
    MutationChunk getClosedChunk(long sequence) {
        if (isOpen(sequence)) {
            closeOpenChunk();
        }
        return getChunk(sequence);
    }

    /** Replaces the closed chunk with the same last sequence, if it is still in memory. */
    void replaceChunk(MutationChunk chunk) {
        closedChunks.replace(chunk.getLastSequence(), chunk);
    }

    /** Removes the chunks that end before {@code sequence}. */
    void removeChunksBefore(long sequence) {
        while (!closedChunks.isEmpty() && closedChunks.firstKey() < sequence) {
            MutationChunk chunk = closedChunks.pollFirstEntry().getValue();
            if (chunk.isReusable()) {
                chunk.clear();
                spareChunks.add(chunk);
            }
        }
        if (!openChunk.isEmpty() && openChunk.getLastSequence() < sequence) {
            openChunk.clear();
        }
        while (spareChunks.size() > closedChunks.size() + (openChunk.isEmpty() ? 0 : 1)) {
            spareChunks.removeLast();
        }
    }

    /** Returns all chunks by last sequence, for another thread. Omits what it can of the entries before {@code firstSequence}. */
    NavigableMap<Long, MutationChunk> sealChunks(long firstSequence) {
        closeOpenChunk();
        for (MutationChunk chunk : closedChunks.values()) {
            chunk.removeEntriesBefore(firstSequence);
            chunk.seal();
        }
        return new TreeMap<>(closedChunks);
    }

    void addSealedChunks(Map<Long, MutationChunk> chunks) {
        closedChunks.putAll(chunks);
    }

    private boolean isOpen(long sequence) {
        return !openChunk.isEmpty() && sequence >= openChunk.getFirstSequence();
    }

    private void closeOpenChunk() {
        if (!openChunk.isEmpty()) {
            closedChunks.put(openChunk.getLastSequence(), openChunk);
            openChunk = spareChunks.isEmpty() ? openChunk.createSuccessor() : spareChunks.removeLast();
        }
    }
}

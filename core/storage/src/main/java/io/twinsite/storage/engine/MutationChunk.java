package io.twinsite.storage.engine;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationRanges;
import java.util.ArrayList;
import java.util.List;

/** Consecutive log entries that the store keeps as one value: their concatenated encodings. Immutable. */
sealed interface MutationChunk {
    /** The entry count at which a chunk is full. */
    int MAX_ENTRY_COUNT = 32;

    /** The size at which a chunk is full. */
    int MAX_BYTES = 32 << 10;

    /** Returns a chunk of {@code mutations}, which must not be empty. Keeps no reference to the list. */
    static MutationChunk of(List<Mutation> mutations) {
        long sizeBytes = MutationRanges.sumSizeBytes(mutations);
        return sizeBytes <= 2L * MAX_BYTES
                ? new Encoded(mutations, sizeBytes)
                : new LazilyEncoded(new Unencoded(List.copyOf(mutations), sizeBytes));
    }

    /** Decodes a result of {@link #toByteArray}. */
    static List<Mutation> decodeMutations(byte[] bytes) {
        var mutations = new ArrayList<Mutation>(MAX_ENTRY_COUNT);
        for (var reader = new ByteReader(bytes); reader.hasRemaining(); ) {
            mutations.add(Mutation.readFrom(reader));
        }
        return mutations;
    }

    long getFirstSequence();

    /** Returns the {@link Mutation#getSizeBytes} of the entry at {@code sequence}. */
    int getEntryBytes(long sequence);

    List<Mutation> getMutations();

    byte[] toByteArray();

    /** Holds small entries in one array, because a backlog of separate objects makes young collections long. */
    final class Encoded implements MutationChunk {
        private static final int HEADROOM_BYTES_PER_ENTRY = 32;

        private final long firstSequence;
        private final int[] entryBytes;
        private final byte[] bytes;

        Encoded(long firstSequence, int[] entryBytes, byte[] bytes) {
            this.firstSequence = firstSequence;
            this.entryBytes = entryBytes;
            this.bytes = bytes;
        }

        private Encoded(List<Mutation> mutations, long sizeBytes) {
            firstSequence = mutations.getFirst().sequence();
            entryBytes = new int[mutations.size()];
            var writer = new ByteWriter(Math.toIntExact(sizeBytes) + mutations.size() * HEADROOM_BYTES_PER_ENTRY);
            for (int index = 0; index < entryBytes.length; index++) {
                entryBytes[index] = mutations.get(index).getSizeBytes();
                mutations.get(index).writeTo(writer);
            }
            bytes = writer.toByteArray();
        }

        @Override
        public long getFirstSequence() {
            return firstSequence;
        }

        @Override
        public int getEntryBytes(long sequence) {
            return entryBytes[(int) (sequence - firstSequence)];
        }

        @Override
        public List<Mutation> getMutations() {
            return decodeMutations(bytes);
        }

        @Override
        public byte[] toByteArray() {
            return bytes;
        }
    }

    /** Replaces its entries with their encoding, because a flush holds the encodings of all its chunks at once. */
    final class LazilyEncoded implements MutationChunk {
        private volatile MutationChunk delegate;

        private LazilyEncoded(Unencoded chunk) {
            delegate = chunk;
        }

        @Override
        public long getFirstSequence() {
            return delegate.getFirstSequence();
        }

        @Override
        public int getEntryBytes(long sequence) {
            return delegate.getEntryBytes(sequence);
        }

        @Override
        public List<Mutation> getMutations() {
            return delegate.getMutations();
        }

        @Override
        public byte[] toByteArray() {
            if (delegate instanceof Unencoded(List<Mutation> mutations, long sizeBytes)) {
                delegate = new Encoded(mutations, sizeBytes);
            }
            return delegate.toByteArray();
        }
    }

    /** Holds a large body, which only a flush thread copies. */
    record Unencoded(List<Mutation> mutations, long sizeBytes) implements MutationChunk {
        @Override
        public long getFirstSequence() {
            return mutations.getFirst().sequence();
        }

        @Override
        public int getEntryBytes(long sequence) {
            return mutations.get((int) (sequence - getFirstSequence())).getSizeBytes();
        }

        @Override
        public List<Mutation> getMutations() {
            return mutations;
        }

        @Override
        public byte[] toByteArray() {
            return new Encoded(mutations, sizeBytes).toByteArray();
        }
    }
}

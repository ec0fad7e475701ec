package io.twinsite.partition.state;

import io.twinsite.model.Mutation;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A change to the outbound stream or to a table that the leader has decided. Like a {@link DocumentEffect}, it needs no
 * read and cannot fail.
 */
public sealed interface Effect {
    /** Appends a mutation that is not a write to the outbound stream. */
    record AppendMutation(Mutation mutation) implements Effect {}

    /** Replaces the outbound stream's entry that has the same sequence. */
    record ReplaceMutation(Mutation mutation) implements Effect {}

    /** Stores a record in a {@link Table}, or deletes it if {@code value} is null. */
    record SetRecord(int tableId, byte[] key, byte @Nullable [] value) implements Effect {}

    /** Deletes the records of a {@link Table} in [fromKey, toKey). */
    record DeleteRange(int tableId, byte[] fromKey, byte[] toKey) implements Effect {
        public boolean containsRecord(int recordTableId, byte[] key) {
            return recordTableId == tableId
                    && Arrays.compareUnsigned(fromKey, key) <= 0
                    && Arrays.compareUnsigned(key, toKey) < 0;
        }
    }
}

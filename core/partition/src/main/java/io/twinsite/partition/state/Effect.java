package io.twinsite.partition.state;

import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import org.jspecify.annotations.Nullable;

/** A change to storage that the leader has decided. Applying it needs no read and cannot fail. */
public sealed interface Effect {
    /** Stores a local write, and appends it to the outbound stream. The entry holds the body once. */
    record LocalWrite(Document document, long sequence, long createdMillis) implements Effect {
        public Mutation toMutation() {
            return Mutation.ofWrite(sequence, document, createdMillis);
        }
    }

    /** Stores a write from the other site. */
    record ReplicatedWrite(Document document) implements Effect {}

    /** Replaces a document's metadata. Only an import appears in the change feed. */
    record PutMetadata(Key key, DocumentMetadata metadata, boolean isImport) implements Effect {}

    /** Makes the content of a document read as damaged, because the other site has lost it. */
    record LoseContent(Key key, DocumentMetadata metadata) implements Effect {}

    /** Removes the tombstone that has {@code changeSequence}. */
    record RemoveDocument(Key key, long changeSequence) implements Effect {
        /** The {@code changeSequence} in an entry of format version 1, which does not log it. */
        static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;
    }

    /** Appends a mutation that is not a write to the outbound stream. */
    record AppendMutation(Mutation mutation) implements Effect {}

    /** Replaces the outbound stream's entry that has the same sequence. */
    record ReplaceMutation(Mutation mutation) implements Effect {}

    /** Stores a record in a {@link Table}, or deletes it if {@code value} is null. */
    record SetRecord(int tableId, byte[] key, byte @Nullable [] value) implements Effect {}
}

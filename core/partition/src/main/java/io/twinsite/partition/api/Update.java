package io.twinsite.partition.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Request.Write} does. Local attributes change only where an {@link Edit} names them. */
public sealed interface Update {
    /** Replaces the flags and the body, and removes the user attributes. */
    record Put(int flags, byte[] body) implements Update {}

    /** Writes a tombstone. With {@link Condition#NONE} it does so even if there is no live document. */
    record Delete() implements Update {}

    /**
     * Changes attributes atomically. If the condition admits an absent document, creates it, by default with an empty
     * JSON object as its body.
     *
     * @param body the new body, or null to keep the current one
     * @param importOnly whether the edit fails with {@link ErrorCode#FORBIDDEN} unless it is an import (rule 6)
     * @param flags the flags of the new body, or null to keep the current ones; needs cluster version 2
     */
    record Edit(
            List<AttributeEdit> edits,
            byte @Nullable [] body,
            boolean importOnly,
            @Nullable Integer flags) implements Update {
        public Edit(List<AttributeEdit> edits, byte @Nullable [] body, boolean importOnly) {
            this(edits, body, importOnly, null);
        }

        public Edit(List<AttributeEdit> edits, byte @Nullable [] body) {
            this(edits, body, false);
        }

        /** Returns whether the edit of a live document is an import that needs only its metadata record. */
        public boolean needsOnlyMetadata() {
            return body == null && hasOnlyLocalEdits();
        }

        /** Returns whether there are edits, all of site-local attributes. Their paths must be valid. */
        public boolean hasOnlyLocalEdits() {
            for (int index = 0; index < edits.size(); index++) {
                if (!edits.get(index).isLocal()) {
                    return false;
                }
            }
            return !edits.isEmpty();
        }
    }
}

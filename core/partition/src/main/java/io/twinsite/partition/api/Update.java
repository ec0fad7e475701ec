package io.twinsite.partition.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Request.Write} does. Local attributes change only where an edit names them. */
public sealed interface Update {
    /** Returns whether the update keeps the parts of the document that it does not name. */
    default boolean keepsContent() {
        return !(this instanceof Put || this instanceof Delete);
    }

    /** Returns whether the result depends on the body or the user attributes. The update must be valid. */
    default boolean needsContent() {
        return keepsContent() && !(this instanceof Edit edit && edit.needsOnlyMetadata());
    }

    default List<AttributeEdit> listAttributeEdits() {
        return switch (this) {
            case Edit edit -> edit.edits();
            case Patch patch -> patch.attributeEdits();
            case Put _, Delete _, Increment _ -> List.of();
        };
    }

    /** Computes the new body from the current one when it is applied. */
    sealed interface Transform extends Update {}

    /**
     * Changes attributes and then paths in the body, atomically. If the condition admits an absent document, creates it.
     *
     * @param bodyEdits not empty; their indexes in a response follow those of {@code attributeEdits}
     */
    record Patch(
            List<AttributeEdit> attributeEdits,
            List<BodyEdit> bodyEdits,
            @Nullable BodyScan scan) implements Transform {
        public Patch(List<AttributeEdit> attributeEdits, List<BodyEdit> bodyEdits) {
            this(attributeEdits, bodyEdits, null);
        }

        /** Returns the size of the paths and values of {@code bodyEdits}. */
        public int countBodyBytes() {
            return bodyEdits.stream()
                    .mapToInt(edit -> edit.path().length() + edit.json().length)
                    .sum();
        }
    }

    /**
     * Changes a body that is an unsigned 64-bit decimal number. An increment wraps around, and a decrement stops at 0.
     *
     * @param initialValue the body of the new document, if the condition admits an absent one
     */
    record Increment(long delta, boolean decrements, long initialValue) implements Transform {}

    /**
     * Replaces the flags and the body, and removes the user attributes.
     *
     * @param compressedBody the stored form of a large body, if a {@link BodyScan} has produced it
     */
    record Put(int flags, byte[] body, byte @Nullable [] compressedBody) implements Update {
        public Put(int flags, byte[] body) {
            this(flags, body, null);
        }
    }

    /** Writes a tombstone. With {@link Condition#NONE} it does so even if there is no live document. */
    record Delete() implements Update {}

    /**
     * Changes attributes atomically. If the condition admits an absent document, creates it, by default with an empty
     * JSON object as its body.
     *
     * @param body the new body, or null to keep the current one
     * @param importOnly whether the edit fails with {@link ErrorCode#FORBIDDEN} unless it is an import (rule 6)
     * @param flags the flags of the new body, or null to keep the current ones
     * @param clearsUserAttributes whether all user attributes are removed before {@code edits}
     */
    record Edit(
            List<AttributeEdit> edits,
            byte @Nullable [] body,
            boolean importOnly,
            @Nullable Integer flags,
            boolean clearsUserAttributes)
            implements Update {
        public Edit(List<AttributeEdit> edits, byte @Nullable [] body, boolean importOnly, @Nullable Integer flags) {
            this(edits, body, importOnly, flags, false);
        }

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

        /** Returns whether the edit sets the body, the flags and all user attributes. Its paths must be valid. */
        public boolean replacesContent() {
            return clearsUserAttributes && body != null && flags != null && !importOnly && !hasOnlyLocalEdits();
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

package io.twinsite.storage;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one replica's document that are intact. A damaged part is null.
 *
 * @param fingerprint the {@link DocumentTable#computeFingerprint} of the key, which the index keeps
 * @param recordId changes with every write to the document; with {@code partialMetadata}, to its local attributes
 * @param partialMetadata the rest of the metadata if only its inherited attributes are damaged, and otherwise null
 */
public record StoredDocument(
        long fingerprint,
        long recordId,
        @Nullable Key key,
        @Nullable DocumentMetadata metadata,
        @Nullable Content content,
        @Nullable DocumentMetadata partialMetadata) {
    public boolean isDamaged() {
        return metadata == null || content == null;
    }
}

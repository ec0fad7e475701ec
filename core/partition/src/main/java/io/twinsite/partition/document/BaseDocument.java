package io.twinsite.partition.document;

import io.twinsite.model.Content;
import io.twinsite.model.DocumentMetadata;
import java.util.function.Supplier;

/**
 * The document on which a write is evaluated.
 *
 * @param content reads the stored content; called only if the write needs it, and never for a deleted document
 */
public record BaseDocument(DocumentMetadata metadata, Supplier<Content> content) {}

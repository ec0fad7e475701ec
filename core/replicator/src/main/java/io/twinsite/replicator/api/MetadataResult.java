package io.twinsite.replicator.api;

import io.twinsite.model.Metadata;

/** The outcome of the replicator's metadata read. */
public sealed interface MetadataResult {
    /** The expected CAS of a document that was not found. */
    long ABSENT_CAS = 0;

    /** A document or tombstone. A store may reuse one instance, and its metadata, for all its reads. */
    record Found(Metadata metadata) implements MetadataResult {}

    /** The document is locked or has a queue. There is no version that could be compared by accident. */
    record Locked() implements MetadataResult {}

    /** The key has neither a document nor a tombstone. */
    record NotFound() implements MetadataResult {}
}

package io.twinsite.replicator.api;

import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;

/** The outcome of the replicator's metadata read. */
public sealed interface MetadataResult {
    /** The expected CAS of a document that was not found. */
    long ABSENT_CAS = 0;

    /** A document or tombstone. A store may reuse one instance for all its reads. */
    non-sealed interface Found extends MetadataResult {
        Version version();

        VersionVector vector();

        long cas();
    }

    /** The document is locked or has a queue. There is no version that could be compared by accident. */
    record Locked() implements MetadataResult {}

    /** The key has neither a document nor a tombstone. */
    record NotFound() implements MetadataResult {}
}

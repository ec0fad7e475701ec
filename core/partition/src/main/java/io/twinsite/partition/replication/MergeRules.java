package io.twinsite.partition.replication;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Mutation;
import io.twinsite.model.Resolution;

/** Resolves what the inbound stream carries only during or after a merge (rule 10). */
public interface MergeRules {
    void handleControl(Mutation entry);

    /** Resolves an entry that is no write: a document of a scan, a displaced version, or anything during a rebuild. */
    void resolveEntry(Mutation entry, DocumentMetadata current);

    /** Returns whether {@code write} has had its effect, in place of {@code resolution}. */
    boolean interceptWrite(Mutation write, DocumentMetadata current, Resolution resolution);

    /** Signals that {@code entry} has arrived under a stream ID whose merge has not ended. */
    void registerArrival(Mutation entry);

    /** Returns whether the scan's {@code entry} has a higher version than the document or its purged tombstone. */
    boolean isNewer(Mutation entry, DocumentMetadata current);

    /** Returns whether {@code entry}, which is no write, may get a conflict record. */
    boolean mayRecord(Mutation entry, DocumentMetadata current);
}

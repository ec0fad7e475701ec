package io.twinsite.storage.segment;

import io.twinsite.model.RecordView;

/** Finds the records that one shard applies in the write-ahead log. */
@FunctionalInterface
public interface RecordLocator {
    /** The locator of an engine without a log. */
    RecordLocator NONE = (_, _) -> Location.NONE;

    /**
     * Returns the location of a record of {@link io.twinsite.storage.DocumentTable#putLogged}, or {@link Location#NONE} if
     * it must be copied. A location is durable and readable. The index must retain it before the shard's next tick ends.
     */
    long locateRecord(RecordView record, long logIndex);
}

package io.twinsite.partition.api;

import io.twinsite.model.Key;
import io.twinsite.model.Version;

/**
 * One event of the change feed.
 *
 * @param cursor resumes the feed without a gap; inside a document scan it may repeat part of a page
 * @param coalesced whether the event is the document's state after one or more changes that are no longer retained.
 *     Such an event is never an {@code IMPORT}, because those changes may include a write
 */
public record Change(ChangeCursor cursor, Key key, Kind kind, Version version, long cas, boolean coalesced) {
    public enum Kind {
        PUT,
        DELETE,
        IMPORT,
        /** The document is past its expiry, and keeps its version. Once coalesced, that is a {@link #DELETE}. */
        EXPIRE;

        public boolean isRemoval() {
            return this == DELETE || this == EXPIRE;
        }
    }
}

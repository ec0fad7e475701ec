package io.twinsite.partition.conflict;

import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ConflictFilter;

/** What the key of a row of the time index says about its conflict record. */
record IndexRow(long detectedMillis, Key key, Version loserVersion) {
    boolean matchesFilter(ConflictFilter filter) {
        return filter.matchesConflict(key, loserVersion, detectedMillis);
    }
}

package io.twinsite.partition.api;

import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import org.jspecify.annotations.Nullable;

/** Selects the conflict records detected in {@code [sinceMillis, untilMillis)} that match every non-null component. */
public record ConflictFilter(
        @Nullable Key key,
        @Nullable KeyPrefix keyPrefix,
        @Nullable Site origin,
        long sinceMillis,
        long untilMillis) {
    public static final ConflictFilter ALL = new ConflictFilter(null, null, null, 0, Long.MAX_VALUE);

    public static ConflictFilter ofKey(Key key) {
        return new ConflictFilter(key, null, null, 0, Long.MAX_VALUE);
    }

    public boolean matchesConflict(Key documentKey, Version loserVersion, long detectedMillis) {
        return (key == null || key.equals(documentKey))
                && (keyPrefix == null || keyPrefix.matchesKey(documentKey))
                && (origin == null || origin == loserVersion.site())
                && containsTime(detectedMillis);
    }

    public boolean containsTime(long detectedMillis) {
        return detectedMillis >= sinceMillis && detectedMillis < untilMillis;
    }

    public boolean selectsKeys() {
        return key != null || keyPrefix != null;
    }
}

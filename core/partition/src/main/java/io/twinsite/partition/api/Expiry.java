package io.twinsite.partition.api;

import io.twinsite.model.Content;
import java.util.concurrent.TimeUnit;

/**
 * What a write does to its document's expiry time (rule 11). An import keeps that time.
 *
 * @param millis epoch milliseconds, a duration if {@code relative}, or {@link Content#NO_EXPIRY}
 * @param preserving whether a live document keeps its own time, so that {@code millis} applies only to a new one
 */
public record Expiry(long millis, boolean relative, boolean preserving) {
    /** The document no longer expires. */
    public static final Expiry NONE = ofTime(Content.NO_EXPIRY);

    /** The document keeps its time, and a new one does not expire. */
    public static final Expiry PRESERVE = NONE.preserveExisting();

    /** The latest time that the KV protocol can express, in the year 2106. */
    public static final long MAX_MILLIS = TimeUnit.SECONDS.toMillis(0xFFFF_FFFFL);

    private static final long RESOLUTION_MILLIS = TimeUnit.SECONDS.toMillis(1);

    public static Expiry ofTime(long epochMillis) {
        return new Expiry(epochMillis, false, false);
    }

    /** The duration starts when the write reaches its partition's leader. */
    public static Expiry ofDuration(long durationMillis) {
        return new Expiry(durationMillis, true, false);
    }

    /** Returns what {@code update} does unless its write names an expiry. */
    static Expiry getDefault(Update update) {
        return update.keepsContent() ? PRESERVE : NONE;
    }

    public Expiry preserveExisting() {
        return new Expiry(millis, relative, true);
    }

    /** Returns whether the write may give its document a new expiry time. */
    public boolean hasTime() {
        return millis != Content.NO_EXPIRY;
    }

    public boolean isInRange() {
        return millis >= 0 && millis <= MAX_MILLIS;
    }

    /** Returns the same expiry with the time of {@link #resolveMillis}. */
    public Expiry resolveTime(long nowMillis) {
        return new Expiry(resolveMillis(nowMillis), false, preserving);
    }

    /** Returns the absolute time, rounded up to a whole second. Requires {@link #hasTime}. */
    public long resolveMillis(long nowMillis) {
        long timeMillis = relative ? nowMillis + millis : millis;
        long roundedMillis = Math.ceilDiv(timeMillis, RESOLUTION_MILLIS) * RESOLUTION_MILLIS;
        return Math.min(roundedMillis, MAX_MILLIS);
    }
}

package io.twinsite.server.kv;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.model.Content;
import io.twinsite.partition.api.Expiry;

/** Converts the protocol's expiry field: 0 for none, a duration of up to 30 days, or else epoch seconds. */
final class KvExpiry {
    static final int NONE = 0;

    private static final long MAX_DURATION_SECONDS = DAYS.toSeconds(30);

    private KvExpiry() {}

    static Expiry decodeExpiry(int field, boolean isPreserving) {
        if (field == NONE) {
            return isPreserving ? Expiry.PRESERVE : Expiry.NONE;
        }
        long seconds = Integer.toUnsignedLong(field);
        return new Expiry(SECONDS.toMillis(seconds), seconds <= MAX_DURATION_SECONDS, isPreserving);
    }

    static long getEpochSeconds(Content content) {
        return MILLISECONDS.toSeconds(content.expiryMillis());
    }
}

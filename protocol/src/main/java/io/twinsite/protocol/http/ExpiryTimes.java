package io.twinsite.protocol.http;

import io.twinsite.model.Content;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/** Converts the {@code expires_at} members of JSON documents, which are RFC 3339 times. */
public final class ExpiryTimes {
    /** The KV protocol treats up to 30 days as a duration, and has 32 bits. All ones has a meaning of its own. */
    private static final Instant MIN_TIME = Instant.parse("1970-02-01T00:00:00Z");

    private static final Instant MAX_TIME = Instant.ofEpochSecond(0xFFFF_FFFEL);

    private ExpiryTimes() {}

    /** Returns null if {@code content} does not expire. */
    public static @Nullable String formatTime(Content content) {
        return content.hasExpiry()
                ? Instant.ofEpochMilli(content.expiryMillis()).toString()
                : null;
    }

    /** Returns a {@link Content#expiryMillis}, rounded up to a second, or throws {@link IllegalArgumentException}. */
    public static long parseTime(@Nullable String text) {
        if (text == null) {
            return Content.NO_EXPIRY;
        }
        try {
            Instant time = OffsetDateTime.parse(text).toInstant();
            if (time.isBefore(MIN_TIME) || time.isAfter(MAX_TIME)) {
                throw new IllegalArgumentException(describeRange(text));
            }
            return Math.ceilDiv(time.toEpochMilli(), 1000) * 1000;
        } catch (DateTimeParseException exception) {
            throw new IllegalArgumentException(describeRange(text), exception);
        }
    }

    private static String describeRange(String text) {
        return "expires_at must be an RFC 3339 time in [%s, %s]: expires_at=%.40s".formatted(MIN_TIME, MAX_TIME, text);
    }
}

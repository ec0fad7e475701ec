package io.twinsite.server.api;

import io.twinsite.partition.api.Expiry;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.http.ExpiryTimes;
import java.time.Duration;

/** Parses the query parameter that sets a document's expiry. */
final class ExpiryParameter {
    static final String NAME = "expiry";

    private ExpiryParameter() {}

    /** Throws {@link IllegalArgumentException} unless {@code text} is a duration, a time, {@code never} or {@code preserve}. */
    static Expiry parseExpiry(String text) {
        return switch (text) {
            case "never" -> Expiry.NONE;
            case "preserve" -> Expiry.PRESERVE;
            default -> text.contains(":") ? Expiry.ofTime(ExpiryTimes.parseTime(text)) : parseDuration(text);
        };
    }

    private static Expiry parseDuration(String text) {
        Duration duration = Durations.parse(text);
        if (duration.toMillis() < 1) {
            throw new IllegalArgumentException("a duration must be at least 1ms: value=" + text);
        }
        return Expiry.ofDuration(duration.toMillis());
    }
}

package io.twinsite.protocol.http;

import io.twinsite.protocol.config.Durations;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.function.LongSupplier;

/** The {@code since} or {@code until} of a conflict query. */
public sealed interface TimeBound {
    /** An RFC 3339 time. */
    record Absolute(long epochMillis) implements TimeBound {}

    /** A non-negative duration before now. */
    record Age(Duration duration) implements TimeBound {
        public Age {
            if (duration.isNegative()) {
                throw new IllegalArgumentException("age must not be negative: duration=" + duration);
            }
        }
    }

    /** Parses either form, or throws {@link IllegalArgumentException}. */
    static TimeBound parse(String text) {
        try {
            return text.contains(":")
                    ? new Absolute(OffsetDateTime.parse(text).toInstant().toEpochMilli())
                    : new Age(Durations.parse(text));
        } catch (DateTimeException | ArithmeticException | IllegalArgumentException exception) {
            throw new IllegalArgumentException(
                    "expected an RFC 3339 time such as 2027-01-08T12:00:00Z, or a non-negative age in d, h, m or s, such as 30d: value="
                            + text,
                    exception);
        }
    }

    /** Calls {@code nowMillis} only for an age. */
    default long toEpochMillis(LongSupplier nowMillis) {
        return switch (this) {
            case Absolute(long epochMillis) -> epochMillis;
            case Age(Duration duration) -> nowMillis.getAsLong() - duration.toMillis();
        };
    }
}

package io.twinsite.protocol.config;

import io.twinsite.protocol.config.UnitSystem.Unit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The text form of durations in configuration files, command lines and URLs: {@code 40ms}, {@code -90s}, {@code 7d}. */
public final class Durations {
    private static final UnitSystem UNITS = new UnitSystem(
            "duration",
            List.of(
                    new Unit("d", TimeUnit.DAYS.toNanos(1)),
                    new Unit("h", TimeUnit.HOURS.toNanos(1)),
                    new Unit("m", TimeUnit.MINUTES.toNanos(1)),
                    new Unit("s", TimeUnit.SECONDS.toNanos(1)),
                    new Unit("ms", TimeUnit.MILLISECONDS.toNanos(1)),
                    new Unit("us", TimeUnit.MICROSECONDS.toNanos(1)),
                    new Unit("ns", 1)));

    private Durations() {}

    /** Parses a possibly negative duration, or throws {@link IllegalArgumentException}. */
    public static Duration parse(String text) {
        if (text.endsWith("M")) {
            throw new IllegalArgumentException(
                    "duration has the ambiguous unit M; use m for minutes or d for days: value=" + text);
        }
        boolean isNegative = text.startsWith("-");
        long nanos = UNITS.parse(isNegative || text.startsWith("+") ? text.substring(1) : text);
        return Duration.ofNanos(isNegative ? -nanos : nanos);
    }

    public static String format(Duration duration) {
        return duration.isZero() ? "0s" : UNITS.format(duration.toNanos());
    }
}

package io.twinsite.tools.report;

import io.twinsite.protocol.http.VectorJson;
import io.twinsite.protocol.http.VersionJson;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;

/** Formats hybrid timestamps as UTC times. All nine fractional digits are kept, because any of them can decide a conflict. */
final class Versions {
    private static final DateTimeFormatter FORMATTER =
            new DateTimeFormatterBuilder().appendInstant(9).toFormatter();

    private Versions() {}

    static String formatVersion(VersionJson version) {
        return formatTimestamp(version.timestamp()) + " " + version.site();
    }

    static String formatVector(VectorJson vector) {
        return "east=%s west=%s".formatted(formatTimestamp(vector.east()), formatTimestamp(vector.west()));
    }

    private static String formatTimestamp(long epochNanos) {
        return epochNanos == 0 ? "none" : FORMATTER.format(Instant.EPOCH.plusNanos(epochNanos));
    }
}

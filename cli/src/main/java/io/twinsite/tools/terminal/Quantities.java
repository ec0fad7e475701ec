package io.twinsite.tools.terminal;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Formats rounded quantities for display. */
public final class Quantities {
    private static final List<String> BYTE_UNITS = List.of("B", "KiB", "MiB", "GiB", "TiB");
    private static final List<String> BIT_RATE_UNITS = List.of("bit/s", "kbit/s", "Mbit/s", "Gbit/s");

    private Quantities() {}

    public static String formatCount(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    public static String formatBytes(long byteCount) {
        return formatScaled((double) byteCount, 1024, BYTE_UNITS);
    }

    public static String formatBitRate(double bytesPerSecond) {
        return formatScaled(bytesPerSecond * Byte.SIZE, 1000, BIT_RATE_UNITS);
    }

    public static String formatMillis(long millis) {
        return formatDuration(Duration.ofMillis(millis));
    }

    public static String formatDuration(Duration duration) {
        if (duration.isNegative()) {
            return "-" + formatDuration(duration.negated());
        }
        if (duration.toHours() > 0) {
            return "%d h %d min".formatted(duration.toHours(), duration.toMinutesPart());
        }
        if (duration.toMinutes() > 0) {
            return "%d min %d s".formatted(duration.toMinutes(), duration.toSecondsPart());
        }
        return formatScaled((double) duration.toMillis(), 1000, List.of("ms", "s"));
    }

    private static String formatScaled(double value, int base, List<String> units) {
        double scaledValue = value;
        int unitIndex = 0;
        while (scaledValue >= base && unitIndex < units.size() - 1) {
            scaledValue /= base;
            unitIndex++;
        }
        return String.format(Locale.ROOT, unitIndex == 0 ? "%.0f %s" : "%.1f %s", scaledValue, units.get(unitIndex));
    }
}

package io.twinsite.scheduler;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;

/** A shard's pressure level, which is the highest of its sources' levels. Used on the shard's thread only. */
public final class Pressure {
    private static final PressureSource[] SOURCES = PressureSource.values();

    private final Map<PressureSource, Supplier<PressureLevel>> suppliers = new EnumMap<>(PressureSource.class);

    Pressure() {}

    /** {@code supplier} is called for each batch of work, so it must only compare counters. */
    public void setSource(PressureSource source, Supplier<PressureLevel> supplier) {
        suppliers.put(source, supplier);
    }

    public PressureLevel getLevel(PressureSource source) {
        Supplier<PressureLevel> supplier = suppliers.get(source);
        return supplier == null ? PressureLevel.NORMAL : supplier.get();
    }

    public PressureLevel getLevel() {
        PressureLevel highest = PressureLevel.NORMAL;
        for (PressureSource source : SOURCES) {
            PressureLevel level = getLevel(source);
            highest = highest.isAtLeast(level) ? highest : level;
        }
        return highest;
    }

    public boolean isAtLeast(PressureLevel level) {
        return getLevel().isAtLeast(level);
    }
}

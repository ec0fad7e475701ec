package io.twinsite.storage.disk;

import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;

/**
 * A job for the {@link DiskScheduler}.
 *
 * @param urgency the share of the disk's time that the job needs now. From 1 on, it never pauses
 */
public record DiskWork(DiskClass diskClass, DoubleSupplier urgency) {
    public static DiskWork of(DiskClass diskClass, double urgency) {
        return new DiskWork(diskClass, () -> urgency);
    }

    public static DiskWork ofUrgent(DiskClass diskClass) {
        return of(diskClass, 1);
    }

    public static DiskWork ofFlush(BooleanSupplier isUrgent) {
        return new DiskWork(DiskClass.FLUSH, () -> isUrgent.getAsBoolean() ? 1 : 0);
    }

    public boolean isUrgent() {
        return urgency.getAsDouble() >= 1;
    }
}

package io.twinsite.simulation.workload;

import io.twinsite.model.Key;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedWallClock;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Gives a workload's writes expiry times. A touch repeats the body of a put, so only a touch names an odd second.
 *
 * @param probability of a write with an expiry other than the default
 */
public record ExpiryMix(Scheduler scheduler, double probability) {
    /** Only a wrong clock reaches the longest. */
    private static final List<Long> MAX_DURATION_SECONDS = List.of(1L, 2L, 2L, 6L, 3600L);

    private static final long SECOND_MILLIS = TimeUnit.SECONDS.toMillis(1);

    /** Returns whether only a touch, or a write that is not {@link #namesEvenSecond}, can have stored the time. */
    public static boolean isOddSecond(long expiryMillis) {
        return expiryMillis / SECOND_MILLIS % 2 == 1;
    }

    public static boolean namesEvenSecond(Request.Write write) {
        return !write.expiry().relative() && !write.expiry().preserving();
    }

    Request.Write addExpiry(Request.Write write) {
        boolean isImport = write.update() instanceof Update.Edit edit
                && edit.edits().stream().allMatch(AttributeEdit::isLocal);
        if (isImport || write.update() instanceof Update.Delete || !scheduler.drawBoolean(probability)) {
            return write;
        }
        return write.withExpiry(
                switch (scheduler.getRandom().nextInt(8)) {
                    case 0 -> write.update().keepsContent() ? Expiry.NONE : Expiry.PRESERVE;
                    case 1 -> drawTime(0).preserveExisting();
                    case 2 -> Expiry.ofDuration(drawDurationMillis());
                    default -> drawTime(0);
                });
    }

    Request.Write createTouch(Key key) {
        return Request.Write.ofTouch(key, drawTime(1), /* returnsDocument= */ scheduler.drawBoolean(0.5));
    }

    /** The time may have passed. */
    private Expiry drawTime(int parity) {
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(SimulatedWallClock.toTrueWallNanos(scheduler.getNowNanos()));
        long seconds = (nowMillis + drawDurationMillis()) / SECOND_MILLIS;
        return Expiry.ofTime(((seconds & ~1) + parity) * SECOND_MILLIS);
    }

    private long drawDurationMillis() {
        return 1 + scheduler.getRandom().nextLong(scheduler.pickElement(MAX_DURATION_SECONDS) * SECOND_MILLIS);
    }
}

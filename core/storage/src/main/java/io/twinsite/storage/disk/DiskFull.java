package io.twinsite.storage.disk;

import io.twinsite.storage.EngineClock;
import java.util.concurrent.TimeUnit;

/** Handles writes that fail for lack of space. Unlike a failed sync, such a write loses nothing and may be repeated. */
public final class DiskFull {
    public static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A write that may be repeated. */
    @FunctionalInterface
    public interface Write<E extends Exception> {
        void run() throws E;
    }

    private DiskFull() {}

    /** Returns whether {@code failure} reports ENOSPC or EDQUOT. The JDK exposes only their messages. */
    public static boolean isCauseOf(Throwable failure) {
        String message = String.valueOf(failure.getMessage());
        return message.contains("No space left on device") || message.contains("Disk quota exceeded");
    }

    /** Runs {@code write} on a background thread until it does not fail for lack of space. */
    public static <E extends Exception> void retryWrite(EngineClock clock, Write<E> write) throws E {
        while (true) {
            try {
                write.run();
                return;
            } catch (Exception exception) {
                if (!isCauseOf(exception)) {
                    throw exception;
                }
            }
            clock.pause(RETRY_INTERVAL_NANOS);
        }
    }
}

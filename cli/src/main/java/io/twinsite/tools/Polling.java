package io.twinsite.tools;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for the state of another process. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(50);

    private Polling() {}

    /** Returns true once {@code condition} holds, or false after {@code timeout}. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                return false;
            }
            sleep(INTERVAL);
        }
        return true;
    }

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            throw ToolException.fromInterruption(e);
        }
    }
}

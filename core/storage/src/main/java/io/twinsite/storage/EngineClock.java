package io.twinsite.storage;

import java.util.concurrent.locks.LockSupport;

/** The time of the engine's background threads. */
public interface EngineClock {
    EngineClock SYSTEM = new EngineClock() {
        @Override
        public long getNanos() {
            return System.nanoTime();
        }

        @Override
        public void pause(long durationNanos) {
            LockSupport.parkNanos(durationNanos);
        }
    };

    /** Returns a monotonic time. */
    long getNanos();

    /** Lets other threads run for about {@code durationNanos}. The caller must hold no lock. */
    void pause(long durationNanos);
}

package io.twinsite.server.task;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A repeated step that logs its failures. An executor silently stops repeating a task that throws. */
public final class PeriodicTask implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

    private final Runnable step;
    private long consecutiveFailureCount;

    public PeriodicTask(Runnable step) {
        this.step = step;
    }

    @Override
    public void run() {
        try {
            step.run();
            consecutiveFailureCount = 0;
        } catch (RuntimeException | Error failure) {
            if (Long.bitCount(++consecutiveFailureCount) == 1) {
                LOG.error("a step failed and will be repeated: failure_count={}", consecutiveFailureCount, failure);
            }
        }
    }
}

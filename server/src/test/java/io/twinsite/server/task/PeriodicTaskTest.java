package io.twinsite.server.task;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class PeriodicTaskTest {
    @Test
    void repeatsStepThatThrows() throws InterruptedException {
        var remainingRuns = new CountDownLatch(2);
        var task = new PeriodicTask(() -> {
            remainingRuns.countDown();
            throw new IllegalStateException("injected");
        });

        try (var executor = Executors.newSingleThreadScheduledExecutor()) {
            var _ = executor.scheduleWithFixedDelay(task, 0, 1, MILLISECONDS);

            assertThat(remainingRuns.await(30_000, MILLISECONDS)).isTrue();
        }
    }
}

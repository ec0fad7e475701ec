package io.twinsite.shard.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ExitConditionTest {
    private final ExitCondition condition = new ExitCondition(0);

    @Test
    void delaysExitUntilQueuedWritesAreAnswered() {
        for (int seconds = 0; seconds <= 40; seconds++) {
            assertThat(pollCondition(seconds, true))
                    .as("exit after %d s", seconds)
                    .isFalse();
        }

        assertThat(pollCondition(41, false)).isTrue();
    }

    private boolean pollCondition(int seconds, boolean hasPendingReplies) {
        return condition.pollCondition(
                TimeUnit.SECONDS.toNanos(seconds), List.of(new ShardActivity(0, 0, hasPendingReplies)), false);
    }
}

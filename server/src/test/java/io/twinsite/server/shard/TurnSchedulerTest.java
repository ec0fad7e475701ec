package io.twinsite.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.twinsite.server.peer.Sockets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TurnSchedulerTest {
    private static final int MAX_TURN_COUNT = 1000;

    private final EventLoop eventLoop = Sockets.createEventLoop("shard-test");
    private final TurnScheduler scheduler = new TurnScheduler(eventLoop, this::runTurn);
    private int turnCount;

    @AfterEach
    void stopEventLoop() {
        eventLoop.shutdownGracefully(0, 1, TimeUnit.MINUTES).syncUninterruptibly();
    }

    @Test
    void runsDueTimerWhileEachTurnCausesAnother() {
        var turnCountAtTimer = new CompletableFuture<Integer>();

        eventLoop.execute(() -> {
            var _ = eventLoop.schedule(() -> turnCountAtTimer.complete(turnCount), 0, TimeUnit.NANOSECONDS);
            scheduler.scheduleTurn();
        });

        assertThat(turnCountAtTimer.join()).isLessThanOrEqualTo(TurnScheduler.MAX_QUEUED_TURNS_PER_POLL);
    }

    // The queued task stands for the notification of a log sync that ended during the turn.
    private void runTurn() {
        if (++turnCount < MAX_TURN_COUNT) {
            eventLoop.execute(scheduler::scheduleTurn);
        }
    }
}

package io.twinsite.server.membership;

import io.twinsite.protocol.http.MemberState;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.shard.ShardGroup;
import io.twinsite.shard.Shard;
import io.twinsite.shard.handover.ExitCondition;
import io.twinsite.shard.handover.ShardActivity;
import io.twinsite.shard.routing.LeaderDirectory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands this node's leaderships over while it is drained, and before it exits. Thread-safe. */
final class LeadershipDrain {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipDrain.class);

    private final ShardGroup shards;
    private final LeaderDirectory leaders;
    private boolean isExiting;

    LeadershipDrain(ShardGroup shards, LeaderDirectory leaders) {
        this.leaders = leaders;
        this.shards = shards;
    }

    synchronized void applyState(MemberState state) {
        if (!isExiting) {
            leaders.setAcceptsClients(state == MemberState.ACTIVE || state == MemberState.DRAINED);
            var _ = shards.updateAllShards(shard -> shard.setDrained(state != MemberState.ACTIVE));
        }
    }

    synchronized boolean isExiting() {
        return isExiting;
    }

    void drainBeforeExit(BooleanSupplier hasOpenRequests) {
        synchronized (this) {
            applyState(MemberState.LEAVING);
            isExiting = true;
        }
        Blocking.awaitCompletion(
                CompletableFuture.runAsync(() -> waitForExitCondition(hasOpenRequests), Thread::startVirtualThread),
                ExitCondition.MAX_EXIT_DELAY);
    }

    private void waitForExitCondition(BooleanSupplier hasOpenRequests) {
        var condition = new ExitCondition(System.nanoTime());
        List<ShardActivity> activities;
        do {
            Blocking.sleepFor(ExitCondition.POLL_INTERVAL);
            activities = Blocking.awaitResult(shards.callAllShards(Shard::getActivity));
        } while (!condition.pollCondition(System.nanoTime(), activities, hasOpenRequests.getAsBoolean()));
        LOG.info(
                "stopping: remaining_leader_count={}",
                activities.stream().mapToLong(ShardActivity::leaderCount).sum());
    }
}

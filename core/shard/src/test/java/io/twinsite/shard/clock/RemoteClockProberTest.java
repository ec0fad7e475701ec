package io.twinsite.shard.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.model.Site;
import io.twinsite.partition.shard.RemoteClocks;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RemoteClockProberTest implements NodeClock {
    private static final List<NodeId> REMOTE_NODES = IntStream.rangeClosed(1, 48)
            .mapToObj(number -> new NodeId(Site.WEST, number))
            .toList();

    private final List<NodeId> probedNodes = new ArrayList<>();
    private final RemoteClocks remoteClocks = new RemoteClocks();
    private final RemoteClockProber prober = new RemoteClockProber(
            new NodeId(Site.EAST, 1),
            this,
            new PeerShards(ShardId.SINGLE, (target, _, _, _, _) -> probedNodes.add(target)),
            remoteClocks);
    private long nowNanos;

    @BeforeEach
    void setMembers() {
        prober.setMembers(REMOTE_NODES);
    }

    @Test
    void probesThreeNodesPerSecondInRotation() {
        runTicks(1_600, () -> {});

        assertThat(probedNodes).containsExactlyInAnyOrderElementsOf(REMOTE_NODES);
    }

    @Test
    void probesAllNodesAtOnceAndThenEverySecondWhileLockWaits() {
        Runnable checkLock = () -> assertThat(remoteClocks.hasReached(new RemoteClocks.Reading(2, 0)))
                .isFalse();
        runTicks(10, () -> {});

        runTicks(1, checkLock);
        assertThat(probedNodes).containsExactlyInAnyOrderElementsOf(REMOTE_NODES);
        runTicks(200, checkLock);

        assertThat(probedNodes).hasSize(2 * REMOTE_NODES.size());
    }

    @Override
    public long getWallNanos() {
        return nowNanos;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getBootId() {
        return 1;
    }

    private void runTicks(int tickCount, Runnable beforeTick) {
        probedNodes.clear();
        for (int tick = 0; tick < tickCount; tick++) {
            beforeTick.run();
            prober.tick();
            nowNanos += TimeUnit.MILLISECONDS.toNanos(10);
        }
    }
}

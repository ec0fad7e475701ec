package io.twinsite.server.health;

import io.netty.channel.EventLoop;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.node.HealthState;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.ClusterRpc;
import io.twinsite.shard.health.HealthMonitor;
import io.twinsite.shard.health.NodeHealth;
import io.twinsite.shard.health.SyncMeter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives the node's {@link HealthMonitor} on the event loop of the RPC channel, and times the node's syncs. Thread-safe. */
public final class HealthService {
    private static final Logger LOG = LoggerFactory.getLogger(HealthService.class);
    private static final long INTERVAL_MILLIS = HealthMonitor.CHECK_INTERVAL.toMillis();

    private final HealthState state;
    private final NodeHealth health;

    public HealthService(HealthState state) {
        this.state = state;
        this.health = state.getHealth();
    }

    /** Call it before the log's writer starts. {@code failureHandler} stops the node. */
    public void startChecks(NodeServices services, EventLoop rpcLoop, Consumer<Throwable> failureHandler) {
        ClusterRpc rpc = services.rpc();
        var monitor = new HealthMonitor(services.self(), health, services.clock(), rpc::sendHealthProbe);
        rpc.setHealthMonitor(monitor);
        services.storage()
                .getWal()
                .setCommitListeners(
                        () -> recordSyncStart(SyncMeter.Source.LOG), () -> recordSyncEnd(SyncMeter.Source.LOG));
        scheduleRepeatedly(rpcLoop, () -> checkHealth(monitor, services), failureHandler);
        Path probeFile = services.config().dataDirectory().resolve("probe");
        scheduleRepeatedly(
                Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("disk-probe").daemon().factory()),
                () -> probeDiskIfIdle(probeFile),
                failureHandler);
    }

    private void checkHealth(HealthMonitor monitor, NodeServices services) {
        boolean wasHealthy = health.isHealthy();
        monitor.setMembers(services.members().getPeerIds());
        monitor.checkHealth();
        services.rpc().getRelay().setUnreachableNodes(health.getStatus().unreachableNodes());
        if (wasHealthy && !health.isHealthy()) {
            LOG.warn(
                    "the node is unhealthy, and hands over its leaderships: findings={}",
                    health.getStatus().findings());
        } else if (!wasHealthy && health.isHealthy()) {
            LOG.info("the node is healthy again");
        }
    }

    private void probeDiskIfIdle(Path probeFile) {
        if (health.getSyncMeter().isProbeDue(System.nanoTime())) {
            recordSyncStart(SyncMeter.Source.PROBE);
            try (var channel = FileChannel.open(probeFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                channel.write(ByteBuffer.allocate(1));
                channel.force(false);
            } catch (IOException _) {
                // A disk that refuses a write is not slow, and has its own alert.
            }
            recordSyncEnd(SyncMeter.Source.PROBE);
        }
    }

    private void recordSyncStart(SyncMeter.Source source) {
        health.getSyncMeter().recordStart(source, System.nanoTime());
        Duration delay = state.getInjectedSyncDelay();
        if (delay.isPositive()) {
            Blocking.sleepFor(delay);
        }
    }

    private void recordSyncEnd(SyncMeter.Source source) {
        health.getSyncMeter().recordEnd(source, System.nanoTime());
    }

    private static void scheduleRepeatedly(
            ScheduledExecutorService executor, Runnable task, Consumer<Throwable> failureHandler) {
        Runnable guardedTask = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                failureHandler.accept(failure);
            }
        };
        var _ = executor.scheduleWithFixedDelay(guardedTask, 0, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
}

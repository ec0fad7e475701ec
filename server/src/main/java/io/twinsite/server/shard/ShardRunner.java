package io.twinsite.server.shard;

import io.netty.channel.EventLoop;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.scheduler.RoundSchedule;
import io.twinsite.scheduler.WorkClass;
import io.twinsite.server.peer.ClusterMembers;
import io.twinsite.server.peer.PeerChannel;
import io.twinsite.server.peer.PeerConnection;
import io.twinsite.server.peer.PeerIdentity;
import io.twinsite.server.peer.PeerListener;
import io.twinsite.server.peer.ReadSlice;
import io.twinsite.server.shard.ShardLatencies.Stage;
import io.twinsite.shard.Shard;
import io.twinsite.shard.admission.FairShare;
import io.twinsite.shard.admission.RequestBatch;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.ShardTransport;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.StorageException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives one {@link Shard} from one event loop. Every input schedules a flush behind the inputs that are already
 * waiting, so batches grow with the load.
 *
 * <p>An unexpected exception may have left the shard half updated, so it goes to the failure handler, which stops the
 * node.
 */
public final class ShardRunner implements PeerListener {
    /** The shards of a node commit a period's rounds within about this time. */
    private static final long PACED_FLUSH_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

    private final ShardEventLoop eventLoop;
    private final PeerChannel peerChannel;
    private final Shard shard;
    private final Consumer<Throwable> failureHandler;
    private final TurnScheduler turns;
    private final Runnable timerTask = this::scheduleFlush;
    private final ShardLatencies latencies;
    private @Nullable PeerListener gateway;
    private long turnStartNanos;
    private boolean isFlushScheduled;

    public ShardRunner(
            int shardIndex,
            int shardCount,
            PeerIdentity identity,
            ClusterMembers members,
            BiFunction<ShardTransport, Executor, Shard> shardFactory,
            Consumer<Throwable> failureHandler) {
        this.failureHandler = failureHandler;
        eventLoop = new ShardEventLoop("shard-" + shardIndex);
        turns = new TurnScheduler(eventLoop, this::flushShard);
        peerChannel =
                new PeerChannel(PeerChannel.FIRST_SHARD_CHANNEL_INDEX + shardIndex, eventLoop, identity, members, this);
        shard = shardFactory.apply(
                peerChannel.createShardTransport(), input -> eventLoop.execute(() -> deliverInput(input)));
        latencies = new ShardLatencies(shard);
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    public PeerChannel getPeerChannel() {
        return peerChannel;
    }

    /** Returns the root of the shard's budgets, which belong to the event loop. */
    public MemoryBudget getMemory() {
        return shard.getStoreContext().getResourceLimits().getMemory();
    }

    /** Thread-safe. */
    public FairShare getFairShare() {
        return shard.getAdmission().getFairShare();
    }

    /** Returns the least time between two packets to one client. Call it on the event loop. */
    public long getFlushIntervalNanos() {
        return getRounds().isPaced() ? PACED_FLUSH_INTERVAL_NANOS : 0;
    }

    /** Sets the receiver of forwarded requests and responses. Call it on the event loop, before any peer connects. */
    public void setGateway(PeerListener listener) {
        gateway = listener;
    }

    /** Starts the timer. The shard's replicas must be open. */
    public void startTicking() {
        eventLoop.execute(() -> eventLoop.setPollInterval(getRounds()::getPollIntervalNanos));
        eventLoop.execute(() -> ReadSlice.excludeTime(shard.getScheduler().getQueue(WorkClass.CLIENT)::getTotalNanos));
        var _ = eventLoop.scheduleWithFixedDelay(
                () -> deliverInput(shard::tick), 0, Shard.TICK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        var sheddingLog = new SheddingLog();
        var _ = eventLoop.scheduleWithFixedDelay(
                () -> sheddingLog.logNewTransfers(shard), 0, SheddingLog.INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** May be called from any thread. */
    public void notifyWalSynced() {
        long syncEndNanos = System.nanoTime();
        eventLoop.execute(() -> {
            latencies.recordNanos(Stage.SHARD_WAKE_UP, System.nanoTime() - syncEndNanos);
            deliverInput(shard::onWalSynced);
        });
    }

    /** Only the thread-safe methods of the result may be called outside the event loop. */
    public RoundSchedule getRounds() {
        return shard.getScheduler().getRounds();
    }

    /** Runs {@code task} on the event loop, in time for the next round. May be called from any thread. */
    public void executeBeforeRound(Runnable task) {
        turns.executeBeforeRound(task);
    }

    ShardLatencies getLatencies() {
        return latencies;
    }

    void submitRequest(Request request, Consumer<Response> callback) {
        if (eventLoop.inEventLoop()) {

            deliverInput(() -> shard.submitRequest(request, callback));
        } else {
            eventLoop.execute(() -> submitRequest(request, callback));
        }
    }

    /** Must be called on this shard's event loop. */
    public void submitBatch(RequestBatch batch) {
        long nowNanos = System.nanoTime();
        for (int index = 0; index < batch.getRequestCount(); index++) {
            if (batch.getCallback(index) instanceof TimedCallback timedCallback) {
                timedCallback.recordArrival(latencies, nowNanos);
            }
        }
        deliverInput(() -> shard.submitBatch(batch));
    }

    <T> CompletableFuture<T> callShard(Function<Shard, T> function) {
        var result = new CompletableFuture<T>();
        eventLoop.execute(() -> deliverInput(() -> {
            try {
                result.complete(function.apply(shard));
            } catch (DamagedDocumentException e) {
                result.completeExceptionally(e);
            } catch (DamagedPartitionException e) {
                shard.getDamageBarrier().reportDamage(e);
                result.completeExceptionally(e);
            } catch (StorageException e) {
                throw e;
            } catch (RuntimeException e) {
                result.completeExceptionally(e);
            }
        }));
        return result;
    }

    @Override
    public void onFrame(PeerConnection connection, FrameKind kind, byte[] buffer, int length) {
        if (gateway != null && (kind == FrameKind.FORWARDED_REQUESTS || kind == FrameKind.FORWARDED_RESPONSES)) {
            gateway.onFrame(connection, kind, buffer, length);
            return;
        }
        scheduleFlush();
        try {
            shard.receiveFrame(connection.getPeer(), connection.getPeerShard(), kind, buffer, length);
        } catch (MalformedDataException e) {
            // The sender is at fault, so only its connection closes.
            throw e;
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        }
    }

    @Override
    public void onConnected(NodeId peer, int peerShardCount) {
        deliverInput(() -> shard.onPeerConnected(peer, peerShardCount));
        if (gateway != null) {
            gateway.onConnected(peer, peerShardCount);
        }
    }

    @Override
    public void onDisconnected(NodeId peer) {
        deliverInput(() -> shard.onPeerDisconnected(peer));
        if (gateway != null) {
            gateway.onDisconnected(peer);
        }
    }

    private void deliverInput(Runnable input) {
        scheduleFlush();
        runOrFail(input);
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            turnStartNanos = System.nanoTime();
            turns.scheduleTurn();
        }
    }

    private void flushShard() {
        isFlushScheduled = false;
        long startNanos = turnStartNanos;
        runOrFail(shard::flush);
        turnStartNanos = System.nanoTime();
        shard.getScheduler().recordTurn(turnStartNanos - startNanos);
        latencies.recordNanos(Stage.SHARD_TURN, turnStartNanos - startNanos);
        turns.setTimer(shard.getNextTurnNanos(), timerTask);
        turns.setRoundTime(getRounds().getNextRoundNanos());
        if (shard.hasPendingWork() && !isFlushScheduled) {
            isFlushScheduled = true;
            turns.scheduleTurnAfterPoll();
        }
    }

    private void runOrFail(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error e) {
            failureHandler.accept(e);
        }
    }
}

package io.twinsite.server.gateway;

import io.netty.util.concurrent.EventExecutor;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.shard.ShardRunner;
import io.twinsite.shard.Shard;
import io.twinsite.shard.admission.RequestBatch;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.storage.StorageException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Connects a {@link ShardGateway} to a running node. */
record NodeGatewayHost(NodeServices services, LeaderRouter router, ShardRunner runner, Shard shard)
        implements GatewayHost {
    @Override
    public EventExecutor getExecutor() {
        return runner.getEventLoop();
    }

    @Override
    public NodeId getSelf() {
        return services.self();
    }

    @Override
    public @Nullable NodeId findLeader(int partition) {
        var leader = new NodeId(router.getLocalSite(), services.leaders().getLeader(router.getLocalSite(), partition));
        return leader.number() == LeaderDirectory.NO_LEADER
                        || services.rpc().getRelay().needsRelay(leader)
                ? null
                : leader;
    }

    @Override
    public BooleanSupplier watchLeader(NodeId leader, int partition, LeaderRouter.Policy policy) {
        return router.watchLeader(leader, List.of(partition), policy, true);
    }

    @Override
    public long getFlushIntervalNanos() {
        return runner.getFlushIntervalNanos();
    }

    @Override
    public boolean isConnected(NodeId peer) {
        return services.rpc().isConnected(peer);
    }

    @Override
    public boolean sendFrame(NodeId peer, int shardIndex, FrameKind kind, ByteWriter frame) {
        return runner.getPeerChannel().sendFrame(peer, shardIndex, kind, frame.getBuffer(), frame.getSize());
    }

    @Override
    public boolean isDocumentWithin(Key key, int maxBytes) {
        try {
            return shard.estimateDocumentBytes(key) <= maxBytes;
        } catch (StorageException _) {
            // The blocking read makes the same call, and reports its failure.
            return false;
        }
    }

    @Override
    public void submitBatch(RequestBatch batch) {
        runner.submitBatch(batch);
    }
}

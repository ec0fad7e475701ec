package io.twinsite.server.gateway;

import io.netty.util.concurrent.EventExecutor;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.shard.admission.RequestBatch;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a {@link ShardGateway} needs from its node and its shard. Called on that shard's thread. */
interface GatewayHost {
    /** May be called from any thread. */
    EventExecutor getExecutor();

    NodeId getSelf();

    /** Returns null if no leader is known, or only a relay reaches it. */
    @Nullable
    NodeId findLeader(int partition);

    /** See {@link LeaderRouter#watchLeader}. */
    BooleanSupplier watchLeader(NodeId leader, int partition, LeaderRouter.Policy policy);

    /** See {@link io.twinsite.server.shard.ShardRunner#getFlushIntervalNanos}. */
    long getFlushIntervalNanos();

    boolean isConnected(NodeId peer);

    /** Returns false if the frame was certainly not sent. */
    boolean sendFrame(NodeId peer, int shardIndex, FrameKind kind, ByteWriter frame);

    /** Returns whether the stored content of {@code key} is known to have at most {@code maxBytes}. */
    boolean isDocumentWithin(Key key, int maxBytes);

    /** Keeps no reference to {@code batch}. */
    void submitBatch(RequestBatch batch);
}

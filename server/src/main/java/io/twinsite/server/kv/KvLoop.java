package io.twinsite.server.kv;

import io.netty.channel.EventLoop;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.shard.admission.FairShare;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the connections of one event loop share.
 *
 * @param idleCalls the memory for the calls that the connections keep for reuse
 */
record KvLoop(
        RequestBatcher batcher,
        ResponseFlusher flusher,
        ClusterMapBroadcaster broadcaster,
        SharedReadBuffer readBuffer,
        MemoryBudget idleCalls,
        List<FairShare> fairShares) {
    /** Must be called on {@code eventLoop}. */
    static KvLoop createLoop(KvBackend backend, EventLoop eventLoop) {
        MemoryBudget memory = backend.getShardMemory(eventLoop).createChild("kv_port", 256);
        return new KvLoop(
                new RequestBatcher(backend, eventLoop, memory.createChild("idle_batches", 2)),
                new ResponseFlusher(eventLoop, backend.getFlushInterval(eventLoop)),
                new ClusterMapBroadcaster(eventLoop),
                new SharedReadBuffer(),
                memory.createChild("idle_calls", 2),
                IntStream.range(0, backend.getShardCount())
                        .mapToObj(backend::getFairShare)
                        .toList());
    }
}

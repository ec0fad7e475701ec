package io.twinsite.server.kv;

import io.netty.util.concurrent.EventExecutor;
import io.twinsite.model.MapRevision;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.protocol.kv.ClusterMap;
import java.util.function.Consumer;

/** What the KV port needs from its node. Thread-safe. */
interface KvBackend {
    int getPartitionCount();

    EventExecutor getShardExecutor(int partition);

    /** Called on the executor of the request's partition. */
    void submitRequest(Request request, Consumer<Response> callback);

    /** Returns the revision that {@link #createClusterMap} would report, without building the map. */
    MapRevision getMapRevision();

    ClusterMap createClusterMap();

    void addMapListener(Runnable listener);
}

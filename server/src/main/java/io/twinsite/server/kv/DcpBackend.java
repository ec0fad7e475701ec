package io.twinsite.server.kv;

import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.gateway.ChangeSubscriptions;
import io.twinsite.server.gateway.Gateways;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.node.NodeServices;
import java.util.concurrent.Semaphore;

/** What a node's DCP connections share. */
record DcpBackend(
        LocalReplicas replicas,
        ChangeSubscriptions subscriptions,
        BufferBudget backfillBudget,
        Semaphore connectionPermits) {
    static final int MAX_CONNECTION_COUNT = 256;

    DcpBackend(NodeServices services, Gateways gateways) {
        this(gateways.replicas(), gateways.subscriptions(), createBudget(), new Semaphore(MAX_CONNECTION_COUNT));
        backfillBudget.registerPool(services.portMemory(), "dcp_backfills");
    }

    private static BufferBudget createBudget() {
        long poolBytes = BufferBudget.computePoolBytes(0) / 2;
        return new BufferBudget(poolBytes, 0, poolBytes / 4);
    }
}

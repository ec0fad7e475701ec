package io.twinsite.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.server.peer.RpcException;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodePollTest {
    private static final NodeId SELF = new NodeId(Site.EAST, 1);
    private static final NodeId DISCONNECTED = new NodeId(Site.EAST, 2);
    private static final NodeId CONNECTED = new NodeId(Site.EAST, 3);
    private static final NodeId STOPPED = new NodeId(Site.EAST, 4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsDisconnectedNodeThroughAnother(boolean doesCallHang) {
        var hang = new Semaphore(doesCallHang ? 0 : 1);
        var poll = new NodePoll<String>(SELF, Duration.ofMinutes(1), (callee, target) -> {
            if (callee.equals(STOPPED) || target.equals(STOPPED)) {
                throw new RpcException("stopped", false);
            }
            if (target.equals(DISCONNECTED) && !callee.equals(CONNECTED)) {
                hang.acquireUninterruptibly();
                throw new RpcException("no route", true);
            }
            return target.toString();
        });

        var reports = poll.collectReports(List.of(SELF, DISCONNECTED, CONNECTED, STOPPED));
        hang.release();

        assertThat(reports.values()).containsExactly("east-1", "east-2", "east-3");
    }
}

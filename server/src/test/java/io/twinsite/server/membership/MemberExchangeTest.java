package io.twinsite.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemberExchangeTest {
    private static final List<NodeId> NODES = IntStream.rangeClosed(1, 4)
            .mapToObj(number -> new NodeId(Site.EAST, number))
            .toList();
    private static final List<NodeId> CONNECTED_NODES = NODES.subList(0, 2);

    @Test
    void countsNewNodeThatConnectsAfterFirstAttempt() {
        var attemptCount = new AtomicInteger();

        assertThat(MemberExchange.repeatUntilMajority(
                        NODES,
                        node -> node.equals(NODES.getLast())
                                ? attemptCount.incrementAndGet() > 1
                                : CONNECTED_NODES.contains(node),
                        Duration.ofMinutes(1)))
                .isTrue();
    }

    @Test
    void failsIfOnlyHalfOfNodesAnswer() {
        assertThat(MemberExchange.repeatUntilMajority(NODES, CONNECTED_NODES::contains, Duration.ofMillis(200)))
                .isFalse();
    }
}

package io.twinsite.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.testing.ExpectedFailure;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class ClusterRpcTest {
    private static final NodeId CALLEE = new NodeId(Site.WEST, 1);

    private final LoopbackPeers peers = new LoopbackPeers();
    private ClusterRpc caller;
    private ClusterRpc callee;

    @BeforeEach
    void connectNodes() {
        caller = startNode(new NodeId(Site.EAST, 1));
        callee = startNode(CALLEE);
        callee.registerHandler("echo", request -> request);
        waitUntil(() -> caller.isConnected(CALLEE));
    }

    @AfterEach
    void stopNodes() {
        peers.close();
    }

    @Test
    void carriesLargePayloadBothWays() {
        byte[] payload = new byte[5 << 20];
        new Random(1).nextBytes(payload);

        assertThat(callNode(CALLEE, "echo", payload)).isEqualTo(payload);
    }

    @Test
    void answersEveryCallWhileLargeResponsesFillTheConnection() {
        int largeCallCount = 7;
        var callerBlocked = new CompletableFuture<Void>();
        callee.registerHandler("allocate", request -> {
            callerBlocked.join();
            Blocking.sleepFor(Duration.ofMillis(request[0] == 0 ? 1000 : 0));
            return new byte[request[0] << 20];
        });
        var ready = new CompletableFuture<byte[]>();
        callee.registerHandler("wait", _ -> ready.join());
        var largeCalls = Stream.generate(
                        () -> caller.callNode(CALLEE, "allocate", new byte[] {16}, Duration.ofMinutes(1)))
                .limit(largeCallCount)
                .toList();
        var smallCall = caller.callNode(CALLEE, "allocate", new byte[] {0}, Duration.ofMinutes(1));

        // This stage runs on the caller's event loop, which reads no response meanwhile.
        var _ = caller.callNode(CALLEE, "wait", new byte[0], Duration.ofMinutes(1))
                .thenRun(() -> {
                    callerBlocked.complete(null);
                    Blocking.sleepFor(Duration.ofSeconds(2));
                });
        ready.complete(new byte[0]);

        assertThat(smallCall).succeedsWithin(Duration.ofSeconds(20));
        assertThat(largeCalls).allMatch(call -> Blocking.awaitCompletion(call, Duration.ofSeconds(20)));
    }

    /** The handler stands for a shard that is too busy to take the requests. */
    @Test
    void boundsRunningRequestsOverAllCallers() {
        var runningBytes = new AtomicLong();
        var handlersReleased = new CompletableFuture<byte[]>();
        callee.registerHandler("hold", request -> {
            runningBytes.addAndGet(request.length);
            return handlersReleased.join();
        });
        byte[] request = new byte[Limits.MAX_BODY_BYTES];
        try {
            for (int nodeNumber = 2; nodeNumber < 8; nodeNumber++) {
                ClusterRpc node = startNode(new NodeId(Site.EAST, nodeNumber));
                waitUntil(() -> node.isConnected(CALLEE));
                long previousBytes = runningBytes.get();
                var call = node.callNode(CALLEE, "hold", request, Duration.ofMinutes(1));
                waitUntil(() -> call.isDone() || runningBytes.get() > previousBytes);
            }

            assertThat(runningBytes.get()).as("bytes of running requests").isLessThanOrEqualTo(4L * request.length);
            assertThatThrownBy(() -> callNode(CALLEE, "hold", request))
                    .cause()
                    .isInstanceOfSatisfying(
                            RpcException.class,
                            failure -> assertThat(failure.wasSent()).isFalse());
            assertThat(callNode(CALLEE, "echo", new byte[1000])).hasSize(1000);
        } finally {
            handlersReleased.complete(new byte[0]);
        }
    }

    @Test
    void admitsRequestsBeyondThoseThatTheirHandlersHaveReleased() {
        var runningCount = new AtomicLong();
        var handlersReleased = new CompletableFuture<byte[]>();
        callee.registerHandler("release", _ -> {
            ClusterRpc.getRequestRelease().run();
            runningCount.incrementAndGet();
            return handlersReleased.join();
        });
        byte[] request = new byte[Limits.MAX_BODY_BYTES];
        try {
            for (int index = 0; index < 5; index++) {
                long previousCount = runningCount.get();
                var call = caller.callNode(CALLEE, "release", request, Duration.ofMinutes(1));
                waitUntil(() -> call.isDone() || runningCount.get() > previousCount);
            }

            assertThat(runningCount).hasValue(5);
        } finally {
            handlersReleased.complete(new byte[0]);
        }
    }

    /** The small call stands for a lock holder's forwarded unlock, and the large ones for writes to other keys. */
    @Test
    @ExpectedFailure(messagePattern = "(?s).*failure of the small call.*is unreachable.*")
    void sendsSmallCallWhileLargeRequestsFillTheConnection() {
        byte[] request = new byte[Limits.MAX_BODY_BYTES];
        callee.registerHandler("discard", _ -> new byte[0]);
        var calleeReleased = new CompletableFuture<Void>();
        var calleeBlocked = new CompletableFuture<Void>();
        callee.getPeerChannel().getEventLoop().execute(() -> {
            calleeBlocked.complete(null);
            calleeReleased.join();
        });
        calleeBlocked.join();

        for (int index = 0; index < 8; index++) {
            var _ = caller.callNode(CALLEE, "discard", request, Duration.ofMinutes(1));
        }
        var smallCall = caller.callNode(CALLEE, "echo", new byte[] {7}, Duration.ofMinutes(1));
        caller.getPeerChannel().getEventLoop().execute(() -> calleeReleased.complete(null));

        assertThat(smallCall.handle((_, failure) -> String.valueOf(failure)).join())
                .as("failure of the small call")
                .isEqualTo("null");
    }

    @Test
    void reportsUnknownMethod() {
        assertThatThrownBy(() -> callNode(CALLEE, "absent", new byte[0])).hasMessageContaining("method=absent");
    }

    @Test
    void reportsThatNothingWasSentToUnreachableNode() {
        assertThatThrownBy(() -> callNode(new NodeId(Site.EAST, 9), "echo", new byte[0]))
                .cause()
                .isInstanceOfSatisfying(
                        RpcException.class,
                        failure -> assertThat(failure.wasSent()).isFalse());
    }

    @Test
    void closesForeignClientAndKeepsServing() throws IOException {
        try (var socket = new Socket()) {
            socket.connect(peers.members.findPeer(CALLEE).getPeerAddress().toSocketAddress());
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));

            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(callNode(CALLEE, "echo", new byte[] {7})).containsExactly(7);
    }

    private byte[] callNode(NodeId target, String method, byte[] request) {
        return caller.callNode(target, method, request, Duration.ofSeconds(30)).join();
    }

    private static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            Blocking.sleepFor(Duration.ofMillis(10));
        }
    }

    private ClusterRpc startNode(NodeId node) {
        var rpc = new ClusterRpc(peers.createEventLoop(), LoopbackPeers.createIdentity(node), peers.members);
        peers.startNode(node, List.of(rpc.getPeerChannel()));
        return rpc;
    }
}

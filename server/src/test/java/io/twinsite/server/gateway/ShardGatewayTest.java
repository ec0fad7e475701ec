package io.twinsite.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.EventExecutor;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.scheduler.MemoryBudget;
import io.twinsite.server.gateway.ForwardedFrames.Endpoint;
import io.twinsite.shard.admission.RequestBatch;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two gateways on one simulated event loop. An empty result tells the caller to repeat the request. */
class ShardGatewayTest {
    private static final Key KEY = Key.of("key");
    private static final Request GET = Request.Get.ofContent(KEY);
    private static final Request PUT = new Request.Write(KEY, new Update.Put(7, new byte[] {1, 2}), Condition.ofCas(9));

    private final EmbeddedChannel loop = new EmbeddedChannel();
    private final Node origin = new Node(1);
    private final Node leader = new Node(2);

    @BeforeEach
    void connectNodes() {
        loop.freezeTime();
        origin.gateway.onConnected(leader.getSelf(), 1);
    }

    @AfterEach
    void checkMemory() {
        assertThat(origin.memory.listDescendants()).singleElement().returns(0L, MemoryBudget::getUsedBytes);
    }

    @Test
    void forwardsCallsInOneFrameAndAnswersThemWhileFirstWaits() {
        var results =
                IntStream.range(0, 20).mapToObj(_ -> origin.submitCall(PUT)).toList();
        loop.runPendingTasks();

        IntStream.range(1, 20).forEach(index -> leader.callbacks.get(index).accept(createWritten(index)));
        loop.runPendingTasks();

        assertThat(leader.requests)
                .hasSize(20)
                .allSatisfy(request ->
                        assertThat(request).usingRecursiveComparison().isEqualTo(PUT));
        assertThat(List.of(origin.sentFrameCount, leader.sentFrameCount)).containsOnly(1);
        assertThat(results.getFirst()).isNotDone();
        leader.answerFirstRequest(createWritten(0));
        IntStream.range(0, 20)
                .forEach(index ->
                        assertThat(results.get(index)).isCompletedWithValue(Optional.of(createWritten(index))));
    }

    @Test
    void joinsCallsWithinIntervalOfBusyShard() {
        origin.flushIntervalNanos = MILLISECONDS.toNanos(100);
        for (int index = 0; index < 5; index++) {
            var _ = origin.submitCall(new Request.Write(KEY, new Update.Delete(), Condition.EXISTS));
            loop.runPendingTasks();
        }
        assertThat(leader.requests).hasSize(1);

        advanceTime(Duration.ofMillis(100));

        assertThat(leader.requests).hasSize(5);
        assertThat(origin.sentFrameCount).isEqualTo(2);
        origin.gateway.onDisconnected(leader.getSelf());
    }

    @Test
    void repeatsOnlyReadAfterDisconnect() {
        var write = origin.submitCall(PUT);
        var read = origin.submitCall(GET);
        loop.runPendingTasks();

        origin.gateway.onDisconnected(leader.getSelf());
        leader.answerFirstRequest(createWritten(1));

        assertFailure(write, ErrorCode.AMBIGUOUS);
        assertThat(read).isCompletedWithValue(Optional.empty());
    }

    @Test
    void repeatsOnlyReadAfterSilentLeaderIsDeposed() {
        var write = origin.submitCall(PUT);
        var read = origin.submitCall(GET);
        advanceTime(Duration.ofSeconds(5));
        assertThat(List.of(write, read)).noneMatch(CompletableFuture::isDone);

        origin.isLeaderLost = true;
        advanceTime(LeaderRouter.LEADER_CHECK_INTERVAL);

        assertFailure(write, ErrorCode.AMBIGUOUS);
        assertThat(read).isCompletedWithValue(Optional.empty());
    }

    @Test
    void timesOutReadBeforeWriteThatMayWaitForLock() {
        var write = origin.submitCall(PUT);
        var read = origin.submitCall(GET);

        advanceTime(Duration.ofSeconds(11));
        assertFailure(read, ErrorCode.NOT_LEADER);
        advanceTime(Duration.ofSeconds(48));
        assertThat(write).isNotDone();
        advanceTime(Duration.ofSeconds(2));

        assertFailure(write, ErrorCode.AMBIGUOUS);
    }

    @Test
    void repeatsWriteThatWasNotSentOrReachedNoLeader() {
        var redirected = origin.submitCall(PUT);
        loop.runPendingTasks();
        origin.isConnectionFull = true;
        var unsent = origin.submitCall(PUT);

        leader.answerFirstRequest(new Response.Failure(ErrorCode.NOT_LEADER, "moved"));

        assertThat(leader.requests).hasSize(1);
        assertThat(redirected).isCompletedWithValue(Optional.empty());
        assertThat(unsent).isCompletedWithValue(Optional.empty());
    }

    @Test
    void sendsResponseOnceFullConnectionHasDrained() {
        var write = origin.submitCall(PUT);
        loop.runPendingTasks();
        leader.isConnectionFull = true;
        leader.answerFirstRequest(createWritten(1));

        leader.isConnectionFull = false;
        advanceTime(Duration.ofMillis(100));

        assertThat(write).isCompletedWithValue(Optional.of(createWritten(1)));
    }

    @Test
    void leavesLargeDocumentUnread() {
        leader.isDocumentLarge = true;

        var results = List.of(origin.submitCall(GET), leader.submitCall(GET));
        loop.runPendingTasks();

        assertThat(leader.requests).isEmpty();
        assertThat(results).allSatisfy(result -> assertThat(result).isCompletedWithValue(Optional.empty()));
    }

    @Test
    void forwardsNoMoreReadsThanItsMemoryCovers() {
        long expectedCount = origin.memory.listDescendants().getFirst().getLimitBytes() / DocumentCall.MAX_BODY_BYTES;

        var results =
                IntStream.range(0, 1000).mapToObj(_ -> origin.submitCall(GET)).toList();
        loop.runPendingTasks();

        assertThat(leader.requests).hasSize((int) expectedCount);
        assertThat(results).filteredOn(CompletableFuture::isDone).hasSize(1000 - (int) expectedCount);
        origin.gateway.onDisconnected(leader.getSelf());
    }

    private static void assertFailure(CompletableFuture<Optional<Response>> result, ErrorCode expectedCode) {
        assertThat(result.getNow(Optional.empty()))
                .get()
                .isInstanceOfSatisfying(
                        Response.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }

    private static Response createWritten(long cas) {
        return new Response.Written(new Version(5, Site.EAST), cas, new VersionVector(5, 4));
    }

    private void advanceTime(Duration duration) {
        for (long millis = 0; millis < duration.toMillis(); millis += 100) {
            loop.runPendingTasks();
            loop.advanceTimeBy(100, MILLISECONDS);
            loop.runPendingTasks();
        }
        loop.runPendingTasks();
    }

    private final class Node implements GatewayHost {
        final int number;
        final MemoryBudget memory = MemoryBudget.createRoot("shard", 1 << 30);
        final ShardGateway gateway = new ShardGateway(this, 1, memory);
        final List<Request> requests = new ArrayList<>();
        final List<Consumer<Response>> callbacks = new ArrayList<>();
        int sentFrameCount;
        long flushIntervalNanos;
        boolean isConnectionFull;
        boolean isLeaderLost;
        boolean isDocumentLarge;

        Node(int number) {
            this.number = number;
        }

        CompletableFuture<Optional<Response>> submitCall(Request request) {
            var result = new CompletableFuture<Optional<Response>>();
            gateway.submitCall(new DocumentCall(
                    request, loop.eventLoop(), response -> result.obtrudeValue(Optional.ofNullable(response))));
            return result;
        }

        void answerFirstRequest(Response response) {
            callbacks.getFirst().accept(response);
            loop.runPendingTasks();
        }

        @Override
        public EventExecutor getExecutor() {
            return loop.eventLoop();
        }

        @Override
        public NodeId getSelf() {
            return new NodeId(Site.EAST, number);
        }

        @Override
        public NodeId findLeader(int partition) {
            return leader.getSelf();
        }

        @Override
        public BooleanSupplier watchLeader(NodeId node, int partition, LeaderRouter.Policy policy) {
            return () -> isLeaderLost;
        }

        @Override
        public long getFlushIntervalNanos() {
            return flushIntervalNanos;
        }

        @Override
        public boolean isConnected(NodeId peer) {
            return true;
        }

        @Override
        public boolean sendFrame(NodeId peer, int shardIndex, FrameKind kind, ByteWriter writer) {
            if (isConnectionFull) {
                return false;
            }
            sentFrameCount++;
            byte[] frame = writer.toByteArray();
            Node target = peer.equals(leader.getSelf()) ? leader : origin;
            getExecutor()
                    .execute(() -> target.gateway.receiveFrame(new Endpoint(getSelf(), 0), kind, frame, frame.length));
            return true;
        }

        @Override
        public boolean isDocumentWithin(Key key, int maxBytes) {
            return !isDocumentLarge;
        }

        @Override
        public void submitBatch(RequestBatch batch) {
            for (int index = 0; index < batch.getRequestCount(); index++) {
                requests.add(batch.getRequest(index));
                callbacks.add(batch.getCallback(index));
            }
        }
    }
}

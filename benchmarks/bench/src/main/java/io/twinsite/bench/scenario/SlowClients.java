package io.twinsite.bench.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.model.Key;
import io.twinsite.protocol.config.Sites;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;

/** Clients that request far more documents than they read. Half of them read slowly, and half stop reading. */
final class SlowClients implements AutoCloseable {
    private static final int CLIENT_COUNT = 8;
    private static final int REQUESTS_PER_CLIENT = 200_000;
    private static final long SLOW_RESPONSE_MILLIS = 20;
    private static final Duration TIMEOUT = Duration.ofHours(1);

    private final EventLoopGroup eventLoops = KvClient.createEventLoops(CLIENT_COUNT);
    private final List<KvClient> clients = new ArrayList<>();
    private final CountDownLatch closed = new CountDownLatch(1);

    SlowClients(ScenarioRun run) {
        KeySpace keys = run.getKeys();
        for (int index = 0; index < CLIENT_COUNT; index++) {
            EventLoop eventLoop = eventLoops.next();
            var client = KvClient.connect(eventLoop, run.getClusterFile(), Sites.NAMES.get(index % 2));
            clients.add(client);
            long delayMillis = index < CLIENT_COUNT / 2 ? SLOW_RESPONSE_MILLIS : TIMEOUT.toMillis();
            eventLoop.execute(() -> IntStream.range(0, run.getOptions().scaleCount(REQUESTS_PER_CLIENT))
                    .mapToObj(number -> KvRequest.ofGet(Key.of(keys.formatKey(number % keys.getTotalCount()))))
                    .forEach(request -> client.submitRequest(request, TIMEOUT, _ -> blockEventLoop(delayMillis))));
        }
    }

    @Override
    public void close() {
        closed.countDown();
        clients.forEach(KvClient::close);
        KvClient.shutDownEventLoops(eventLoops);
    }

    private void blockEventLoop(long delayMillis) {
        try {
            closed.await(delayMillis, MILLISECONDS);
        } catch (InterruptedException e) {
            throw ToolException.fromInterruption(e);
        }
    }
}

package io.twinsite.distribution.replication;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.SmallVolumes;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.api.ApiRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class FullDiskIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static final SmallVolumes VOLUMES = new SmallVolumes(CLUSTER);

    @AfterAll
    static void unmountVolumes() {
        VOLUMES.close();
    }

    @Test
    void experiment() throws Exception {
        boolean isFull = Boolean.parseBoolean(System.getenv("X_FULL"));
        VOLUMES.mountVolumes(isFull ? 1200L << 20 : 5000L << 20, "east-1", "east-2", "east-3");
        VOLUMES.mountVolumes(9000L << 20, "west-1", "west-2", "west-3");
        CLUSTER.waitUntilHealthy();
        var results = new java.util.concurrent.ConcurrentSkipListMap<String, Integer>();
        var next = new java.util.concurrent.atomic.AtomicInteger();
        String dir = CLUSTER.getLocalCluster().getDirectory().toString();
        java.nio.file.Files.writeString(java.nio.file.Path.of("/tmp/clocks-dir"), dir);
        long start = System.nanoTime();
        try (var pool = java.util.concurrent.Executors.newFixedThreadPool(16)) {
            for (int t = 0; t < 16; t++) pool.submit(() -> {
                for (int i; (i = next.getAndIncrement()) < 7000; ) {
                    byte[] body = new byte[200_000];
                    new SplittableRandom(i).nextBytes(body);
                    var r = CLUSTER.getClient("west").sendRequest(ApiRequest.put(ApiPaths.DOCUMENT, "k" + i).setBody(body));
                    results.merge(i / 1000 + " " + r.statusCode() + (r.statusCode() < 300 ? "" : new String(r.body(), UTF_8).replaceAll("[0-9]+", "N")), 1, Integer::sum);
                }
            });
        }
        Thread.sleep(3000);
        results.forEach((k, v) -> System.out.println("DBG " + k + " " + v));
        System.out.println("DBG seconds " + (System.nanoTime() - start) / 1e9);
        CLUSTER.getStatus().alerts().forEach(a -> System.out.println("DBG " + a));
        System.out.println(io.twinsite.distribution.fixture.Commands.runCommand(io.twinsite.distribution.fixture.Commands.createCommand("sh","-c","df -m -t tmpfs | grep -E 'east|west' | sed 's/^/DBG /'")).stdout());
    }
}

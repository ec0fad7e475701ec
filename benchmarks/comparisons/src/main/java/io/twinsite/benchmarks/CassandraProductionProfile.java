package io.twinsite.benchmarks;

import com.datastax.oss.driver.api.core.CqlSession;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.benchmarks.UpsertLoad.SiteClient;
import io.twinsite.model.Site;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/** Preloads the production profile's documents into an empty Cassandra cluster, then upserts uniform keys. */
public final class CassandraProductionProfile {
    private static final KeySpace KEYS = new KeySpace("w", 8_000_000, 800_000, 0, 0);
    private static final Duration PERIOD = Duration.ofMinutes(1);
    private static final int PERIOD_COUNT = 3;

    private CassandraProductionProfile() {}

    /** Arguments: a host of east, a host of west, then the rates per site, where 0 saturates. */
    public static void main(String[] arguments) throws InterruptedException {
        try (CqlSession east = CassandraBenchmark.openSession(Site.EAST, arguments[0]);
                CqlSession west = CassandraBenchmark.openSession(Site.WEST, arguments[1])) {
            CassandraBenchmark.createTable(east);
            Map<Site, SiteClient> clients = Map.of(
                    Site.EAST, CassandraBenchmark.createClient(east), Site.WEST, CassandraBenchmark.createClient(west));
            preloadDocuments(clients);
            for (int index = 2; index < arguments.length; index++) {
                int rate = Integer.parseInt(arguments[index]);
                new UpsertLoad(KEYS, CassandraBenchmark.IN_FLIGHT_PER_SITE, rate)
                        .runLoad(
                                clients,
                                PERIOD_COUNT,
                                PERIOD,
                                result -> System.out.printf("rate=%d: %s%n", rate, result.formatResult()));
            }
        }
    }

    private static void preloadDocuments(Map<Site, SiteClient> clients) {
        var failureCount = new AtomicLong();
        clients.entrySet().parallelStream().forEach(client -> {
            var source = new UpsertSource(KEYS, client.getKey());
            var permits = new Semaphore(CassandraBenchmark.IN_FLIGHT_PER_SITE);
            for (int keyIndex = 0; keyIndex < KEYS.getTotalCount(); keyIndex++) {
                if (KEYS.getHomeSite(keyIndex) == client.getKey()) {
                    permits.acquireUninterruptibly();
                    client.getValue()
                            .sendUpsert(source.generateUpsert(keyIndex))
                            .whenComplete((_, error) -> {
                                failureCount.addAndGet(error == null ? 0 : 1);
                                permits.release();
                            });
                }
            }
            permits.acquireUninterruptibly(CassandraBenchmark.IN_FLIGHT_PER_SITE);
        });
        System.out.printf("preloaded: document_count=%d, failure_count=%d%n", KEYS.getTotalCount(), failureCount.get());
    }
}

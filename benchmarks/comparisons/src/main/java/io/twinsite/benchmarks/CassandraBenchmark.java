package io.twinsite.benchmarks;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.twinsite.benchmarks.UpsertLoad.SiteClient;
import io.twinsite.model.Site;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;

/** Saturates the Cassandra cluster of cassandra/cluster.sh at LOCAL_QUORUM, and prints one line per period. */
public final class CassandraBenchmark {
    static final int IN_FLIGHT_PER_SITE = 2048;
    private static final int NATIVE_PORT = 9042;
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private CassandraBenchmark() {}

    /** Arguments: the cluster's run directory, the period count, and the seconds per period. */
    public static void main(String[] arguments) throws Exception {
        var metrics = new CassandraMetrics(Path.of(arguments[0]));
        try (CqlSession east = openSession(Site.EAST, "127.0.71.1");
                CqlSession west = openSession(Site.WEST, "127.0.72.1")) {
            createTable(east);
            Map<Site, SiteClient> clients = Map.of(Site.EAST, createClient(east), Site.WEST, createClient(west));
            for (int period = 0; period < Integer.parseInt(arguments[1]); period++) {
                measurePeriod(clients, metrics, Duration.ofSeconds(Long.parseLong(arguments[2])));
            }
        }
    }

    static CqlSession openSession(Site site, String host) {
        DriverConfigLoader configuration = DriverConfigLoader.programmaticBuilder()
                .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "LOCAL_QUORUM")
                .withString(DefaultDriverOption.PROTOCOL_VERSION, "V5")
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, TIMEOUT)
                .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, TIMEOUT)
                .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, 30_000)
                .withInt(DefaultDriverOption.NETTY_IO_SIZE, 1)
                .build();
        return CqlSession.builder()
                .addContactPoint(InetSocketAddress.createUnresolved(host, NATIVE_PORT))
                .withLocalDatacenter("dc" + site.getId())
                .withConfigLoader(configuration)
                .build();
    }

    static void createTable(CqlSession session) throws InterruptedException {
        session.execute(
                "CREATE KEYSPACE freight WITH replication = {'class':'NetworkTopologyStrategy','dc1':3,'dc2':3}");
        session.execute("CREATE TABLE freight.documents (id text PRIMARY KEY, body blob) "
                + "WITH compaction = {'class':'UnifiedCompactionStrategy','scaling_parameters':'T8'}");
        // The driver waits for schema agreement, but remote nodes may initialize the table later.
        Thread.sleep(Duration.ofSeconds(2));
    }

    static SiteClient createClient(CqlSession session) {
        PreparedStatement insert = session.prepare("INSERT INTO freight.documents (id, body) VALUES (?, ?)");
        return upsert -> session.executeAsync(insert.bind(upsert.key(), ByteBuffer.wrap(upsert.body())));
    }

    private static void measurePeriod(Map<Site, SiteClient> clients, CassandraMetrics metrics, Duration duration)
            throws Exception {
        long initialAppliedCount = metrics.readAppliedMutationCount();
        long initialLinkBytes = metrics.readCrossDatacenterBytes();
        long initialCpuNanos = metrics.readServerCpuNanos();
        var load = new UpsertLoad(IN_FLIGHT_PER_SITE, UpsertLoad.UNLIMITED_RATE);
        var results = new ArrayList<UpsertLoad.PeriodResult>();
        load.runLoad(clients, 1, duration, results::add);
        long writeCount = results.getFirst().latencies().getSuccessCount();
        System.out.printf(
                "cassandra: %s cpu_us_per_write=%d link_bytes_per_write=%d copies_per_write=%.2f hints=%d dropped=%d%n",
                results.getFirst().formatResult(),
                (metrics.readServerCpuNanos() - initialCpuNanos) / 1000 / writeCount,
                (metrics.readCrossDatacenterBytes() - initialLinkBytes) / writeCount,
                (double) (metrics.readAppliedMutationCount() - initialAppliedCount) / (double) writeCount,
                metrics.readHintCount(),
                metrics.readDroppedMutationCount());
    }
}

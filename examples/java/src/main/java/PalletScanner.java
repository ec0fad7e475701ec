import static com.couchbase.client.java.kv.ReplaceOptions.replaceOptions;

import com.couchbase.client.java.Cluster;
import com.couchbase.client.java.ClusterOptions;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.json.JsonObject;
import com.couchbase.client.java.kv.GetResult;
import com.couchbase.client.java.kv.LookupInSpec;
import com.couchbase.client.java.kv.MutationResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Records that a pallet was scanned at a dock, then waits for the other site's verdict on that write. */
public final class PalletScanner {
    // A write to a locked document is answered when it is applied: up to 30 s for the lock, and 10 s after that.
    private static final Duration KV_TIMEOUT = Duration.ofSeconds(45);
    private static final Duration LOCK_DURATION = Duration.ofSeconds(10);
    private static final Duration VERDICT_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final JsonObject config;
    private final Optional<Path> caFile;
    private final JsonObject site;

    private PalletScanner(Path clusterFile, String siteName) throws IOException {
        config = JsonObject.fromJson(Files.readString(clusterFile));
        caFile = Optional.ofNullable(config.getString("ca_file")).map(clusterFile::resolveSibling);
        site = findSite(siteName);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 4) {
            System.err.println("usage: PalletScanner CLUSTER_JSON SITE KEY DOCK");
            System.exit(2);
        }
        String verdict = new PalletScanner(Path.of(arguments[0]), arguments[1]).scanPallet(arguments[2], arguments[3]);
        System.out.println("verdict: " + verdict);
        System.exit(verdict.equals("applied") ? 0 : 1);
    }

    private String scanPallet(String key, String dock) throws IOException, InterruptedException {
        try (Cluster cluster = connectToSite()) {
            Collection collection = cluster.bucket(config.getString("bucket")).defaultCollection();

            GetResult locked = collection.getAndLock(key, LOCK_DURATION);
            JsonObject pallet = locked.contentAsObject().put("dock", dock);
            // The CAS of a lock is its token. The holder's write releases the lock.
            MutationResult written =
                    collection.replace(key, pallet, replaceOptions().cas(locked.cas()));
            // The sequence number of a mutation token is the write's timestamp.
            return waitForVerdict(
                    collection, key, written.mutationToken().orElseThrow().sequenceNumber());
        }
    }

    private static String waitForVerdict(Collection collection, String key, long timestamp)
            throws InterruptedException {
        var spec = LookupInSpec.get("$verdict." + timestamp).xattr();
        long startNanos = System.nanoTime();
        while (true) {
            String verdict = collection.lookupIn(key, List.of(spec)).contentAs(0, String.class);
            if (!verdict.equals("pending") || System.nanoTime() - startNanos > VERDICT_TIMEOUT.toNanos()) {
                return verdict;
            }
            Thread.sleep(POLL_INTERVAL.toMillis());
        }
    }

    private Cluster connectToSite() {
        var options = ClusterOptions.clusterOptions(config.getString("username"), config.getString("password"));
        return Cluster.connect(site.getString("connection_string"), options.environment(environment -> {
            environment.timeoutConfig(timeouts -> timeouts.kvTimeout(KV_TIMEOUT).kvDurableTimeout(KV_TIMEOUT));
            caFile.ifPresent(file -> environment.securityConfig(security -> security.trustCertificate(file)));
        }));
    }

    private JsonObject findSite(String name) {
        for (Object entry : config.getArray("sites")) {
            if (entry instanceof JsonObject candidate
                    && candidate.getString("name").equals(name)) {
                return candidate;
            }
        }
        throw new IllegalArgumentException("cluster has no such site: site=" + name);
    }
}

package io.twinsite.distribution.sdk;

import com.couchbase.client.java.Cluster;
import com.couchbase.client.java.ClusterOptions;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.env.ClusterEnvironment;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Opens one Java SDK connection per site and user for a test class, and closes them after its last test. */
final class SdkClients implements AfterAllCallback {
    /** Registers the cluster first, so that it stops after its clients. */
    static final int CLUSTER_ORDER = 0;

    static {
        // The SDK logs every reconnect and refused login, which the tests cause. Its exceptions name their causes.
        System.setProperty("org.slf4j.simpleLogger.log.com.couchbase", "off");
    }

    private record Login(String site, Credentials.User user) {}

    private final TestCluster cluster;
    private final Map<Login, Cluster> connections = new HashMap<>();

    SdkClients(TestCluster cluster) {
        this.cluster = cluster;
    }

    Collection getCollection(String site) {
        return getCollection(site, Role.APPLICATION);
    }

    Collection getCollection(String site, Role role) {
        var user = cluster.getLocalCluster().getCredentials().getUser(role);
        var bucket = getConnection(site, user).bucket(ClusterFile.DEFAULT_BUCKET);
        bucket.waitUntilReady(Conditions.TIMEOUT);
        return bucket.defaultCollection();
    }

    Cluster getConnection(String site, Credentials.User user) {
        return connections.computeIfAbsent(new Login(site, user), _ -> openConnection(cluster, site, user, _ -> {}));
    }

    @Override
    public void afterAll(ExtensionContext context) {
        connections.values().forEach(Cluster::close);
    }

    /** Returns a connection that the caller closes. */
    static Cluster openConnection(
            TestCluster cluster, String site, Credentials.User user, Consumer<ClusterEnvironment.Builder> customizer) {
        ClusterFile file = cluster.getClusterFile();
        var options = ClusterOptions.clusterOptions(user.username(), user.password());
        return Cluster.connect(file.getSite(site).connectionString(), options.environment(environment -> {
            customizer.accept(environment);
            environment.timeoutConfig(
                    timeouts -> timeouts.kvTimeout(Conditions.TIMEOUT).kvDurableTimeout(Conditions.TIMEOUT));
            if (file.caFile() != null) {
                environment.securityConfig(security -> security.trustCertificate(file.caFile()));
            }
        }));
    }
}

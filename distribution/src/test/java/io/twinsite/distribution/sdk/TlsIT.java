package io.twinsite.distribution.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.couchbase.client.java.Collection;
import com.couchbase.client.java.kv.GetOptions;
import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvHeader;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TlsIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster("--tls");

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    @Test
    void replicatesJavaSdkWriteWithTlsOnEveryPort() {
        assertThat(CLUSTER.getClusterFile().getSite("east").connectionString()).startsWith("couchbases://");

        SDK.getCollection("east").upsert("pallet-1", 1);

        CLUSTER.waitForDocument("west", "pallet-1", "1");
    }

    @Test
    void runsTheNodeScanner() {
        CLUSTER.putDocument("east", "pallet-2", "{}");

        Examples.runNodeScanner(CLUSTER, "pallet-2", "B7").assertSuccess();

        assertThat(CLUSTER.getDocument("west", "pallet-2")).contains("B7");
    }

    @Test
    void runsTheJavaScanner() {
        CLUSTER.putDocument("east", "pallet-3", "{}");

        Examples.runJavaScanner(CLUSTER, "pallet-3", "B7").assertSuccess();

        assertThat(CLUSTER.getDocument("west", "pallet-3")).contains("B7");
    }

    @Test
    void rejectsInvalidPassword() {
        var user = new Credentials.User(Role.ADMIN.getName(), "invalid-password", Role.ADMIN);
        Collection collection = SDK.getConnection("east", user)
                .bucket(ClusterFile.DEFAULT_BUCKET)
                .defaultCollection();
        var options = GetOptions.getOptions().timeout(Duration.ofSeconds(1));

        Conditions.waitUntilAsserted(() -> assertThatThrownBy(() -> collection.get("pallet-1", options))
                .hasMessageContaining("AUTHENTICATION_ERROR"));
    }

    @Test
    void closesPlaintextConnectionWithoutResponse() throws IOException {
        Address address = CLUSTER.getClusterFile().getNodes().getFirst().kvAddress();
        byte[] noop = Arrays.copyOf(new byte[] {(byte) KvMagic.REQUEST, KvOpcode.NOOP}, KvHeader.SIZE_BYTES);

        try (var socket = new Socket(InetAddress.ofLiteral(address.host()), address.port())) {
            socket.setSoTimeout((int) Conditions.TIMEOUT.toMillis());
            socket.getOutputStream().write(noop);

            assertThat(socket.getInputStream().readAllBytes()).doesNotContain((byte) KvMagic.RESPONSE);
        }
    }
}

package io.twinsite.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoopGroup;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Sites;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.kv.KvClient;

/** Assertions on the credentials that running nodes accept. */
final class PasswordAssertions {
    private PasswordAssertions() {}

    /** Asserts that the HTTP and KV ports accept the password of {@code newCluster}, and refuse that of {@code oldCluster}. */
    static void assertPasswordReplaced(ClusterFile oldCluster, ClusterFile newCluster) {
        for (ClusterFile.NodeEntry node : newCluster.getNodes()) {
            assertThat(fetchStatusCode(oldCluster, node.name())).isEqualTo(401);
            assertThat(fetchStatusCode(newCluster, node.name())).isEqualTo(200);
        }
        EventLoopGroup eventLoops = KvClient.createEventLoops(1);
        try {
            for (String site : Sites.NAMES) {
                KvClient.connect(eventLoops.next(), newCluster, site).close();
                assertThatThrownBy(() -> KvClient.connect(eventLoops.next(), oldCluster, site))
                        .hasMessageContaining("status=0x20");
            }
        } finally {
            KvClient.shutDownEventLoops(eventLoops);
        }
    }

    private static int fetchStatusCode(ClusterFile cluster, NodeName node) {
        try (var client = ApiClient.forNode(cluster, node)) {
            return client.sendRequest(ApiRequest.get(ApiPaths.SITES)).statusCode();
        }
    }
}

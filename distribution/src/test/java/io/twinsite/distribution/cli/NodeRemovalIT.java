package io.twinsite.distribution.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.distribution.fixture.Conditions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.NodeFaults;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeRemovalIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    @Test
    void removesOnlyOneOfTwoNodesWhichAnswersItsClientsAndExits() {
        CLUSTER.runTwinsite("cluster", "add-node", "east-4").assertSuccess();
        // The delay lets both nodes accept their removal before they hear of the other.
        setFaults(new NodeFaults(0, 200, List.of(), false));
        var thirdRemoval = sendRequest("east-1", ApiRequest.post(ApiPaths.NODE_REMOVE, "east-3"));
        var fourthRemoval = sendRequest("east-2", ApiRequest.post(ApiPaths.NODE_REMOVE, "east-4"));
        assertThat(List.of(thirdRemoval.join(), fourthRemoval.join())).contains(409);
        setFaults(NodeFaults.NONE);
        String removedNode = thirdRemoval.join() == 200 ? "east-3" : "east-4";
        List<CompletableFuture<Integer>> queuedWrites = IntStream.range(0, 4)
                .mapToObj(index -> queueWrite(removedNode, "pallet-" + index))
                .toList();

        Conditions.waitUntilAsserted(() -> assertThat(
                        sendRequest("east-1", ApiRequest.post(ApiPaths.NODE_REMOVE, removedNode))
                                .join())
                .isEqualTo(200));

        assertThat(queuedWrites).map(CompletableFuture::join).containsOnly(200);
        Conditions.waitUntilAsserted(() ->
                assertThat(CLUSTER.getLocalCluster().listRunningProcessNames()).doesNotContain(removedNode));
        assertThat(CLUSTER.runTwinsite("cluster", "drain", removedNode, "--undo")
                        .assertExitCode(1)
                        .stderr())
                .contains("leaving or removed");
    }

    private static CompletableFuture<Integer> queueWrite(String node, String key) {
        CLUSTER.putDocument("east", key, "old");
        CLUSTER.getClient("east").fetchBytes(ApiRequest.post(ApiPaths.LOCK, key).setParameter("ttl", "15s"));
        return sendRequest(node, ApiRequest.put(ApiPaths.DOCUMENT, key).setBody("new"));
    }

    private static void setFaults(NodeFaults faults) {
        for (String node : List.of("east-1", "east-2")) {
            assertThat(sendRequest(node, ApiRequest.put(ApiPaths.NODE_FAULTS).setJsonBody(faults))
                            .join())
                    .isLessThan(300);
        }
    }

    private static CompletableFuture<Integer> sendRequest(String node, ApiRequest request) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (var client = ApiClient.forNode(CLUSTER.getClusterFile(), NodeName.parse(node))) {
                        return client.sendRequest(request).statusCode();
                    }
                },
                Thread::startVirtualThread);
    }
}

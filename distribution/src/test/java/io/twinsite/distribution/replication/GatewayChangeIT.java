package io.twinsite.distribution.replication;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.tools.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class GatewayChangeIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    /** The last byte of a peer connection's preamble is its channel index, which is 0 for RPC. */
    private static final int PREAMBLE_BYTES = 6;

    private static final Duration SEVERAL_RELOAD_INTERVALS = Duration.ofSeconds(4);

    private final List<ServerSocket> listeners = new ArrayList<>();
    private final List<Socket> shardSockets = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeListeners() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    @Test
    void keepsNewLinkAddressOfNodeThatHasNotRestarted() throws IOException, InterruptedException {
        LocalCluster cluster = CLUSTER.getLocalCluster();
        List<Path> configFiles =
                cluster.getNodeNames().stream().map(cluster::getNodeConfigFile).toList();
        Map<String, Address> addressesByName = new HashMap<>();
        for (Member member : NodeConfig.read(configFiles.getFirst()).members()) {
            addressesByName.put(member.name().toString(), startRoute(member.getPeerAddress()));
        }
        for (Path file : configFiles) {
            JsonNode config = ApiJson.MAPPER.readTree(file.toFile());
            for (JsonNode member : config.get("members")) {
                Address address = addressesByName.get(member.get("name").asText());
                ((ObjectNode) member).put("link_address", address.toString());
            }
            ConfigFiles.writeText(file, config.toString());
        }

        cluster.getLinkProcess().stop();
        waitForReplication("moved-");
        Thread.sleep(SEVERAL_RELOAD_INTERVALS);
        for (Socket socket : shardSockets) {
            socket.close();
        }

        waitForReplication("reconnected-");
    }

    private static void waitForReplication(String keyPrefix) {
        List<String> keys =
                IntStream.range(0, 64).mapToObj(index -> keyPrefix + index).toList();
        keys.forEach(key -> CLUSTER.putDocument("east", key, "{}"));
        keys.forEach(key -> CLUSTER.waitForDocument("west", key, "{}"));
    }

    /** Returns the address of a new TCP proxy for {@code target}. */
    private Address startRoute(Address target) throws IOException {
        var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        listeners.add(listener);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Thread.startVirtualThread(() -> forwardConnection(client, target));
                }
            } catch (IOException _) {
                // The test has closed the listener.
            }
        });
        return new Address(Address.LOOPBACK_HOST, listener.getLocalPort());
    }

    private void forwardConnection(Socket client, Address target) {
        try (client;
                var server = new Socket(target.toSocketAddress().getAddress(), target.port())) {
            byte[] preamble = client.getInputStream().readNBytes(PREAMBLE_BYTES);
            if (preamble.length == PREAMBLE_BYTES && preamble[PREAMBLE_BYTES - 1] != 0) {
                shardSockets.add(client);
            }
            server.getOutputStream().write(preamble);
            Thread.startVirtualThread(() -> copyBytes(server, client));
            copyBytes(client, server);
        } catch (IOException _) {
            // The node dials again.
        }
    }

    private static void copyBytes(Socket source, Socket target) {
        try (target) {
            source.getInputStream().transferTo(target.getOutputStream());
        } catch (IOException _) {
            // One end has closed the connection.
        }
    }
}

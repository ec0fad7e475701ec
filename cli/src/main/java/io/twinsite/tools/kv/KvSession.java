package io.twinsite.tools.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.ScramClient;
import io.twinsite.protocol.kv.ScramKeys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The requests on a connection that concern no document: the handshake and the cluster map. */
final class KvSession {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final int[] FEATURES = {
        KvFeature.ATTRIBUTES,
        KvFeature.EXTENDED_ERRORS,
        KvFeature.SELECT_BUCKET,
        KvFeature.DUPLEX,
        KvFeature.CONFIG_PUSH,
        KvFeature.UNORDERED_EXECUTION,
        KvFeature.COLLECTIONS,
        KvFeature.VERSION_VECTORS,
        KvFeature.SERVER_TIMES
    };

    private KvSession() {}

    /** Authenticates, selects the bucket, and completes with the node's cluster map as JSON. */
    static CompletableFuture<byte[]> performHandshake(KvConnection connection, ClusterFile cluster) {
        return connection
                .getConnectedFuture()
                .thenCompose(_ -> sendCommand(connection, KvOpcode.HELLO, "twinsite-tools", encodeFeatures()))
                .thenAccept(accepted -> {
                    connection.setHasCollections(hasFeature(accepted, KvFeature.COLLECTIONS));
                    connection.setHasServerTimes(hasFeature(accepted, KvFeature.SERVER_TIMES));
                })
                .thenCompose(_ -> authenticate(connection, new ScramClient(cluster.username(), cluster.password())))
                .thenCompose(_ -> sendCommand(connection, KvOpcode.SELECT_BUCKET, cluster.bucket(), NO_BYTES))
                .thenCompose(_ -> fetchClusterMap(connection));
    }

    static CompletableFuture<byte[]> fetchClusterMap(KvConnection connection) {
        return sendCommand(connection, KvOpcode.GET_CLUSTER_CONFIG, "", NO_BYTES);
    }

    private static CompletableFuture<byte[]> authenticate(KvConnection connection, ScramClient scram) {
        return sendCommand(connection, KvOpcode.SASL_AUTH, ScramKeys.MECHANISM, scram.createFirstMessage())
                .thenCompose(challenge -> sendCommand(
                        connection, KvOpcode.SASL_STEP, ScramKeys.MECHANISM, scram.createFinalMessage(challenge)))
                .thenCompose(signature -> scram.isServerAuthentic(signature)
                        ? CompletableFuture.completedFuture(signature)
                        : CompletableFuture.failedFuture(new IOException("the node's SCRAM signature is wrong")));
    }

    private static boolean hasFeature(byte[] features, int feature) {
        return ByteBuffer.wrap(features).asCharBuffer().chars().anyMatch(code -> code == feature);
    }

    private static byte[] encodeFeatures() {
        var buffer = ByteBuffer.allocate(FEATURES.length * Short.BYTES);
        for (int feature : FEATURES) {
            buffer.putShort((short) feature);
        }
        return buffer.array();
    }

    private static CompletableFuture<byte[]> sendCommand(
            KvConnection connection, int opcode, String key, byte[] value) {
        var result = new CompletableFuture<byte[]>();
        ResponseHandler handler = response -> {
            int status = response.partitionOrStatus();
            if (status == KvStatus.SUCCESS || status == KvStatus.AUTH_CONTINUE) {
                result.complete(response.value());
            } else {
                result.completeExceptionally(new IOException("KV command failed: opcode=0x%02x, status=0x%02x, %s"
                        .formatted(opcode, status, new String(response.value(), UTF_8))));
            }
        };
        sendCommand(connection, opcode, key, value, handler);
        return result;
    }

    static void sendCommand(KvConnection connection, int opcode, String key, byte[] value, ResponseHandler handler) {
        int opaque = connection.registerRequest(handler, System.nanoTime() + TIMEOUT_NANOS);
        connection.sendFrame(KvFrame.createRequest(opcode, 0, opaque, 0, NO_BYTES, key.getBytes(UTF_8), value));
    }
}

package io.twinsite.server.gateway;

import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A typed function that every node registers under the same name, and that any node can run at any other. */
public final class Procedure<A, R> {
    private static final int RESULT_TAG = 0;
    private static final int NOT_LEADER_TAG = 1;

    private final NodeServices services;
    private final String name;
    private final Class<R> resultType;
    private final Function<A, R> function;

    public Procedure(
            NodeServices services, String name, Class<A> argumentType, Class<R> resultType, Function<A, R> function) {
        this.services = services;
        this.name = name;
        this.resultType = resultType;
        this.function = function;
        services.rpc().registerHandler(name, argument -> {
            try {
                return tagResult(RpcCodec.encodeValue(function.apply(RpcCodec.decodeValue(argument, 0, argumentType))));
            } catch (NotLeaderException exception) {
                return new byte[] {NOT_LEADER_TAG};
            }
        });
    }

    /** Returns the result from {@code node}, or throws {@link RpcException}. */
    public R callNode(NodeId node, A argument, Duration timeout) {
        return callNode(node, argument, timeout, Blocking::awaitResult);
    }

    R callNode(NodeId node, A argument, Duration timeout, Function<CompletableFuture<byte[]>, byte[]> waiter) {
        if (node.equals(services.self())) {
            return function.apply(argument);
        }
        byte[] reply = waiter.apply(services.rpc().callNode(node, name, RpcCodec.encodeValue(argument), timeout));
        if (reply[0] == NOT_LEADER_TAG) {
            throw new NotLeaderException();
        }
        return RpcCodec.decodeValue(reply, 1, resultType);
    }

    private static byte[] tagResult(byte[] result) {
        return ByteBuffer.allocate(1 + result.length)
                .put((byte) RESULT_TAG)
                .put(result)
                .array();
    }
}

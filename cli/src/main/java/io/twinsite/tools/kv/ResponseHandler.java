package io.twinsite.tools.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvMagic;

/** Receives the single response to a request, on the client's event loop. */
@FunctionalInterface
public interface ResponseHandler {
    void onResponse(KvFrame response);

    /** Called just before each attempt. Every earlier attempt has had no effect. */
    default void onAttempt() {}

    /** Returns whether to ask the node for {@link #onServerTimes}. */
    default boolean requestsServerTimes() {
        return false;
    }

    /** Called before the response to the last attempt, unless its port refused it or its node reports no times. */
    default void onServerTimes(ServerTimes times) {}

    /** Delivers a response that the client made up because the server gave none. */
    default void onFailure(int status, String message) {
        onResponse(new KvFrame(
                KvMagic.RESPONSE,
                0,
                KvFrame.DATATYPE_RAW,
                status,
                0,
                0,
                NO_BYTES,
                NO_BYTES,
                NO_BYTES,
                message.getBytes(UTF_8)));
    }
}

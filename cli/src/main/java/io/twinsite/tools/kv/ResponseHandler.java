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

package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.DATATYPE_JSON;
import static io.twinsite.protocol.kv.KvFrame.DATATYPE_RAW;
import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static io.twinsite.protocol.kv.KvMagic.RESPONSE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.twinsite.protocol.kv.KvFrame;

/** Creates the response to one request, without retaining that request's body. */
record ReplyFactory(int opcode, int opaque) {
    private static final int JSON_OVERHEAD_CHARS = 32;

    KvFrame createResponse(int status, long cas, byte[] extras, byte[] value) {
        return new KvFrame(RESPONSE, opcode, DATATYPE_RAW, status, opaque, cas, NO_BYTES, extras, NO_BYTES, value);
    }

    KvFrame createResponse(int status, byte[] value) {
        return createResponse(status, 0, NO_BYTES, value);
    }

    KvFrame createResponse(int status) {
        return createResponse(status, NO_BYTES);
    }

    KvFrame createJsonResponse(int status, byte[] json) {
        return new KvFrame(RESPONSE, opcode, DATATYPE_JSON, status, opaque, 0, NO_BYTES, NO_BYTES, NO_BYTES, json);
    }

    /** Returns a response that carries {@code message} in the protocol's extended error format. */
    KvFrame createError(int status, String message) {
        // An overloaded shard sends several errors per admitted request, and an ObjectMapper is too slow for that.
        var json = new StringBuilder(message.length() + JSON_OVERHEAD_CHARS).append("{\"error\":{\"context\":\"");
        JsonStringEncoder.getInstance().quoteAsString(message, json);
        return createJsonResponse(status, json.append("\"}}").toString().getBytes(UTF_8));
    }
}

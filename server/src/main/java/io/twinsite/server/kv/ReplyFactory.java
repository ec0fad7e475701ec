package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.DATATYPE_JSON;
import static io.twinsite.protocol.kv.KvFrame.DATATYPE_RAW;
import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static io.twinsite.protocol.kv.KvMagic.RESPONSE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.twinsite.protocol.kv.KvFrame;
import java.util.Arrays;

/** Creates the response to one request, without retaining that request's body. */
record ReplyFactory(int opcode, int opaque) {
    private static final byte[] ERROR_PREFIX = "{\"error\":{\"context\":\"".getBytes(UTF_8);
    private static final byte[] ERROR_SUFFIX = "\"}}".getBytes(UTF_8);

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
        return createJsonResponse(status, encodeError(message));
    }

    static byte[] encodeError(String message) {
        // An overloaded shard sends several errors per admitted request, and an ObjectMapper is too slow for that.
        byte[] text = isPlainText(message)
                ? null
                : new String(JsonStringEncoder.getInstance().quoteAsString(message)).getBytes(UTF_8);
        int textBytes = text == null ? message.length() : text.length;
        byte[] json = Arrays.copyOf(ERROR_PREFIX, ERROR_PREFIX.length + textBytes + ERROR_SUFFIX.length);
        for (int index = 0; index < textBytes; index++) {
            json[ERROR_PREFIX.length + index] = text == null ? (byte) message.charAt(index) : text[index];
        }
        System.arraycopy(ERROR_SUFFIX, 0, json, ERROR_PREFIX.length + textBytes, ERROR_SUFFIX.length);
        return json;
    }

    private static boolean isPlainText(String text) {
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                return false;
            }
        }
        return true;
    }
}

package io.twinsite.server.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Response;

/**
 * Gives Spring Data a positive CAS for a locked entity. Its {@code save} inserts an entity whose version is not positive,
 * which would undo a delete by the lock's holder. It does not identify itself, so the SDK and the type key stand for it.
 */
final class SpringDataCas {
    /** Equals no CAS value and no lock token. */
    static final long LOCKED_CAS = Long.MAX_VALUE;

    private static final String JAVA_USER_AGENT = "\"a\":\"java/";
    private static final byte[] TYPE_KEY = "\"_class\"".getBytes(UTF_8);

    private SpringDataCas() {}

    static boolean isJavaSdk(byte[] helloKey) {
        return new String(helloKey, UTF_8).contains(JAVA_USER_AGENT);
    }

    /** Returns the CAS for a {@code get} or a projection of the Java SDK. */
    static long selectVisibleCas(Response.Found found) {
        return found.locked() && hasTypeKey(found.document().content().body()) ? LOCKED_CAS : found.getVisibleCas();
    }

    /** Returns the store's value for the CAS of a write. */
    static long decodeCas(long cas) {
        return cas == LOCKED_CAS ? Condition.LOCK_SENTINEL : cas;
    }

    private static boolean hasTypeKey(byte[] body) {
        return ByteBufUtil.indexOf(Unpooled.wrappedBuffer(TYPE_KEY), Unpooled.wrappedBuffer(body)) >= 0;
    }
}

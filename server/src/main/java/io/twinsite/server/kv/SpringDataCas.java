package io.twinsite.server.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Response;

/**
 * Gives Spring Data a positive CAS for a locked entity. Its {@code save} inserts an entity whose version is not positive,
 * which would undo a delete by the lock's holder. Its reads equal those of any other program on the Java SDK, and it maps
 * any JSON object to an entity, so the SDK's user agent alone selects the CAS.
 */
final class SpringDataCas {
    /** Equals no CAS value and no lock token. */
    static final long LOCKED_CAS = Long.MAX_VALUE;

    private static final String JAVA_USER_AGENT = "\"a\":\"java/";

    private SpringDataCas() {}

    static boolean isJavaSdk(byte[] helloKey) {
        return new String(helloKey, UTF_8).contains(JAVA_USER_AGENT);
    }

    /** Returns the CAS for a {@code get} or a projection of the Java SDK. */
    static long selectVisibleCas(Response.Found found) {
        return found.locked() ? LOCKED_CAS : found.getVisibleCas();
    }

    /** Returns the store's value for the CAS of a write. */
    static long decodeCas(long cas) {
        return cas == LOCKED_CAS ? Condition.LOCK_SENTINEL : cas;
    }
}

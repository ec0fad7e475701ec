package io.twinsite.server.kv;

import io.twinsite.model.Limits;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.kv.KvStatus;
import java.util.List;
import java.util.Map;

/**
 * Describes statuses to the SDKs. For most commands the Java SDK discards a response's own message and shows this
 * description in its exception instead, so each description lists the likely causes.
 */
final class ErrorMap {
    private record Description(String name, String desc, List<String> attrs) {}

    static final byte[] JSON = ApiJson.toBytes(Map.of("version", 2, "revision", 1, "errors", describeStatuses()));

    private ErrorMap() {}

    private static Map<String, Description> describeStatuses() {
        return Map.ofEntries(
                describeStatus(
                        KvStatus.EXISTS,
                        "KEY_EEXISTS",
                        "item-only",
                        "The document exists, the CAS or lock token is stale, or the write lost to a lock holder's write"),
                describeStatus(
                        KvStatus.TOO_LARGE,
                        "E2BIG",
                        "invalid-input",
                        "Limits: body_bytes=%d, attribute_bytes=%d"
                                .formatted(Limits.MAX_BODY_BYTES, Limits.MAX_ATTRIBUTE_BYTES)),
                describeStatus(
                        KvStatus.INVALID,
                        "EINVAL",
                        "invalid-input",
                        "Invalid argument. Limits: key_bytes=%d, lock_millis=%d. An import sets no expiry, and an expiry needs both sites upgraded"
                                .formatted(Limits.MAX_KEY_BYTES, Limits.MAX_LOCK_MILLIS)),
                describeStatus(
                        KvStatus.BODY_NOT_NUMBER,
                        "DELTA_BADVAL",
                        "invalid-input",
                        "The body is not an unsigned 64-bit integer"),
                describeStatus(
                        KvStatus.NO_ACCESS, "EACCESS", "support", "The user's role does not permit the operation"),
                describeStatus(
                        KvStatus.UNKNOWN_COMMAND,
                        "UNKNOWN_COMMAND",
                        "support",
                        "Twinsite supports get, exists, upsert, insert, replace, remove, increment, decrement, touch, getAndTouch, getAndLock, unlock, lookupIn and mutateIn"),
                describeStatus(
                        KvStatus.NOT_SUPPORTED,
                        "NOT_SUPPORTED",
                        "support",
                        "Twinsite does not support array and counter operations on attributes, or most virtual attributes"),
                describeStatus(
                        KvStatus.DATA_LOST,
                        "DATA_LOST",
                        "item-only",
                        "The document is damaged, and no intact copy is reachable; the request had no effect"),
                describeStatus(
                        KvStatus.TEMPORARY_FAILURE,
                        "ETMPFAIL",
                        "temp",
                        "The node is overloaded or its disk is full; the request had no effect"),
                describeStatus(
                        KvStatus.AMBIGUOUS,
                        "SyncWriteAmbiguous",
                        "item-only",
                        "The partition's leader changed; the request may have taken effect"));
    }

    private static Map.Entry<String, Description> describeStatus(
            int status, String name, String attribute, String text) {
        return Map.entry(Integer.toHexString(status), new Description(name, text, List.of(attribute)));
    }
}

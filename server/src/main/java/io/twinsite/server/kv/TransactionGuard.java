package io.twinsite.server.kv;

import io.twinsite.model.Key;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathSpec;
import java.util.List;

/** Refuses the first command of a transaction. The SDKs build transactions from path commands, without negotiating a feature. */
final class TransactionGuard {
    private TransactionGuard() {}

    /** A transaction reads a document or its tombstone together with the staged write and {@code $document}. */
    static void validateLookup(List<PathSpec> specs, boolean accessDeleted) {
        if (accessDeleted && hasAttribute(specs, "txn") && hasAttribute(specs, VirtualAttributes.DOCUMENT)) {
            throw createRefusal();
        }
    }

    /** A transaction first records its attempt in a document of its own, and an SDK's cleanup registers its client in another. */
    static void validateMutation(Key key, List<PathSpec> specs) {
        for (PathSpec spec : specs) {
            // Both edit fields. A restore of such a document writes whole attributes.
            if (spec.isAttribute()
                    && (spec.path().startsWith("attempts.") || spec.path().startsWith("records."))
                    && key.decodeText().startsWith("_txn:")) {
                throw createRefusal();
            }
        }
    }

    private static boolean hasAttribute(List<PathSpec> specs, String name) {
        for (PathSpec spec : specs) {
            String path = spec.path();
            if (spec.isAttribute()
                    && path.startsWith(name)
                    && (path.equals(name) || path.charAt(name.length()) == '.')) {
                return true;
            }
        }
        return false;
    }

    private static RefusedException createRefusal() {
        return new RefusedException(KvStatus.NOT_SUPPORTED, "transactions are not supported");
    }
}

package io.twinsite.server.kv;

import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.PathSpec;

/** Validates the options that lookups and mutations share. */
final class PathOptions {
    static final int UPSERT_DOCUMENT = 0x01;
    static final int INSERT_DOCUMENT = 0x02;
    static final int ACCESS_DELETED = 0x04;

    private PathOptions() {}

    /** Reads the optional last byte of a request's extras. */
    static int readDocumentFlags(ByteReader extras, int supportedFlags) {
        int flags = extras.hasRemaining() ? extras.readByte() : 0;
        if (extras.hasRemaining()) {
            throw new MalformedDataException("extras are too long: excess_bytes=" + extras.getRemainingBytes());
        }
        requireSupportedFlags("document_flags", flags, supportedFlags);
        return flags;
    }

    static void requireSupportedFlags(String parameter, int flags, int supportedFlags) {
        if ((flags & ~supportedFlags) != 0) {
            throw new RefusedException(
                    KvStatus.NOT_SUPPORTED,
                    "flag is not supported: %s=0x%02x, supported=0x%02x".formatted(parameter, flags, supportedFlags));
        }
    }

    static RefusedException refuseSpec(PathSpec spec) {
        String reason = spec.isAttribute()
                ? "attributes support only get, exists, count, insert, upsert, replace and remove"
                : "the operation is unknown, or addresses the whole document beside another path";
        return new RefusedException(
                KvStatus.NOT_SUPPORTED,
                "%s: operation=0x%02x, path=%s".formatted(reason, spec.operation(), spec.path()));
    }
}

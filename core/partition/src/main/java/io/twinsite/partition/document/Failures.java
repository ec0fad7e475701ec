package io.twinsite.partition.document;

import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response.Failure;

/** The failures that depend on a document's state. */
public final class Failures {
    private Failures() {}

    public static Failure ofNotFound(Key key) {
        return new Failure(ErrorCode.NOT_FOUND, "the document does not exist: key=" + key);
    }

    static Failure ofExists(Key key) {
        return new Failure(ErrorCode.EXISTS, "the document already exists: key=" + key);
    }

    static Failure ofStaleCas(long cas) {
        return new Failure(ErrorCode.CAS_MISMATCH, "the document has another CAS: cas=" + Long.toUnsignedString(cas));
    }

    static Failure ofNotNewer(long sourceTimestamp, long timestamp) {
        return new Failure(
                ErrorCode.NOT_NEWER,
                "the document is at least as new: source_timestamp=" + sourceTimestamp + ", timestamp=" + timestamp);
    }

    static Failure ofBelowPurgeFloor(Key key, long sourceTimestamp, long purgeFloor) {
        return new Failure(
                ErrorCode.BELOW_PURGE_FLOOR,
                "a newer delete of the key may have been purged: key=%s, source_timestamp=%d, purge_floor=%d"
                        .formatted(key, sourceTimestamp, purgeFloor));
    }

    public static Failure ofStaleToken(Key key) {
        return new Failure(ErrorCode.CAS_MISMATCH, "the lock token is wrong or has expired: key=" + key);
    }

    public static Failure ofLocked(Key key) {
        return new Failure(ErrorCode.LOCKED, "another client has locked the document: key=" + key);
    }

    public static Failure ofNotLocked(Key key) {
        return new Failure(ErrorCode.NOT_LOCKED, "the document is not locked: key=" + key);
    }

    public static Failure ofLostToHolder(Key key, Version version) {
        return new Failure(
                ErrorCode.LOST_TO_HOLDER,
                "the write lost to the lock holder's write and is in the conflict log: key=" + key + ", timestamp="
                        + version.timestamp());
    }
}

package io.twinsite.partition.api;

import io.twinsite.model.Document;
import io.twinsite.model.Metadata;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.List;

/** The single answer to a request, delivered on the partition's shard thread. */
public sealed interface Response {
    /**
     * A document or tombstone. Its body is empty unless the request included it; flags and attributes are present.
     *
     * @param queuedWriteCount the writes that are queued for the document, in the state from which it was read
     */
    record Found(Document document, boolean locked, long queuedWriteCount) implements Response {
        /** Returns the CAS to report to a client: the sentinel while the document is locked. */
        public long getVisibleCas() {
            return locked ? Condition.LOCK_SENTINEL : document.metadata().cas();
        }
    }

    /** A committed write or import, with the document's vector after it. An import keeps the earlier version. */
    record Written(long timestamp, Site site, long cas, long eastEntry, long westEntry, boolean imported)
            implements Response {
        public Written(Version version, long cas, VersionVector vector) {
            this(version, cas, vector, false);
        }

        public Written(Version version, long cas, VersionVector vector, boolean imported) {
            this(version.timestamp(), version.site(), cas, vector.east(), vector.west(), imported);
        }

        public static Written of(Metadata metadata, boolean imported) {
            return new Written(
                    metadata.timestamp(),
                    metadata.site(),
                    metadata.cas(),
                    metadata.getVectorEntry(Site.EAST),
                    metadata.getVectorEntry(Site.WEST),
                    imported);
        }

        public Version version() {
            return new Version(timestamp, site);
        }

        public VersionVector vector() {
            return new VersionVector(eastEntry, westEntry);
        }
    }

    /** A committed write that changed counters, with their new values. */
    record Counted(Written written, List<Counter> counters) implements Response {
        /** {@code editIndex} is 0 for an {@link Update.Increment}. */
        public record Counter(int editIndex, long value) {}
    }

    /** A write that is durably queued behind a lock. */
    record Queued() implements Response {}

    /** A committed lock, with the document that it protects. */
    record LockGranted(long token, Document document) implements Response {}

    /** The value that the partition's leader requires of a fenced write. */
    record Fence(long value) implements Response {}

    /** A committed release. */
    record Unlocked() implements Response {}

    /** A committed purge of conflict records. {@code retainedCount} records matched, but must not be removed yet. */
    record Purged(long recordCount, long retainedCount) implements Response {}

    /**
     * A request that did not succeed.
     *
     * @param editIndex the index of the edit that failed, or {@link #NO_EDIT}
     */
    record Failure(ErrorCode code, String message, int editIndex) implements Response {
        public static final int NO_EDIT = -1;

        public Failure(ErrorCode code, String message) {
            this(code, message, NO_EDIT);
        }
    }
}

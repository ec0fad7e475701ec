package io.twinsite.bench.history;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.util.List;

/**
 * One request with its response, or one conflict record.
 *
 * @param site the site that answered, or that holds the conflict record
 * @param startNanos when the last attempt was sent
 * @param vector the document's vector that a read returned or a write produced; for a conflict record, only the
 *     loser's version
 * @param cas the response's CAS, the token of a granted lock, or the lock sentinel, which is negative. For a CAS
 *     mismatch, the value that was sent
 * @param bodyId the positive ID of the body that was sent or returned, or one of this record's constants
 * @param relatedVersion the version that a {@code REPLACE} is conditional on, or a conflict record's winner
 */
public record Operation(
        int keyIndex,
        OperationType type,
        Site site,
        Outcome outcome,
        long startNanos,
        long endNanos,
        VersionVector vector,
        long cas,
        long bodyId,
        Version relatedVersion) {
    /** The body ID of a delete, a tombstone and an absent document. */
    public static final long NO_BODY = 0;

    /** The body ID of a body whose checksum is wrong. */
    public static final long CORRUPT_BODY = -1;

    /** The body ID of a conflict record whose body was discarded under the backlog disk budget. */
    public static final long DISCARDED_BODY = -2;

    static final int ENCODED_BYTES = 64;

    private static final List<OperationType> TYPES = List.of(OperationType.values());
    private static final List<Outcome> OUTCOMES = List.of(Outcome.values());

    public static Operation ofConflictRecord(int keyIndex, Site lostAt, Version loser, long bodyId, Version winner) {
        VersionVector vector = VersionVector.EMPTY.withVersion(loser);
        return new Operation(
                keyIndex, OperationType.CONFLICT_RECORD, lostAt, Outcome.SUCCEEDED, 0, 0, vector, 0, bodyId, winner);
    }

    /** Returns {@link #cas}, or 0 if that is a granted lock's token or the lock sentinel. */
    public long getDocumentCas() {
        return cas > 0 && type != OperationType.LOCK ? cas : 0;
    }

    public Operation withResult(Outcome outcome, VersionVector vector) {
        return new Operation(keyIndex, type, site, outcome, startNanos, endNanos, vector, cas, bodyId, relatedVersion);
    }

    public boolean isSuccessful() {
        return outcome == Outcome.SUCCEEDED;
    }

    /** Returns the highest version in {@link #vector}, which is the document's version. */
    public Version getVersion() {

        return getVectorVersion(vector.east() > vector.west() ? EAST : WEST);
    }

    /** Returns the latest version from {@code origin} that {@link #vector} covers. */
    public Version getVectorVersion(Site origin) {
        long timestamp = vector.getEntry(origin);
        return timestamp == 0 ? Version.NONE : new Version(timestamp, origin);
    }

    @SuppressWarnings("EnumOrdinal") // The encoding never outlives the process.
    void writeTo(ByteWriter writer) {
        writer.writeInt(keyIndex);
        writer.writeByte(type.ordinal());
        writer.writeByte(site.getId());
        writer.writeByte(outcome.ordinal());
        writer.writeLong(startNanos);
        writer.writeLong(endNanos);
        vector.writeTo(writer);
        writer.writeLong(cas);
        writer.writeLong(bodyId);
        relatedVersion.writeTo(writer);
    }

    static Operation readFrom(ByteReader reader) {
        return new Operation(
                reader.readInt(),
                TYPES.get(reader.readByte()),
                Site.fromId(reader.readByte()),
                OUTCOMES.get(reader.readByte()),
                reader.readLong(),
                reader.readLong(),
                VersionVector.readFrom(reader),
                reader.readLong(),
                reader.readLong(),
                Version.readFrom(reader));
    }
}

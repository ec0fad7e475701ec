package io.twinsite.model;

import org.jspecify.annotations.Nullable;

/**
 * Everything stored for a document or tombstone except its content and its lock.
 *
 * @param version the winning write; replicated
 * @param vector identical at both sites once they converge
 * @param deleted whether the winning write is a delete
 * @param cas site-local compare-and-swap value; positive, and only increases
 * @param changeSequence site-local position of the document's latest change in the partition's change feed
 * @param localAttributes site-local attributes, such as {@code _import}; in a write, may be {@link Attributes#INHERITED}
 */
public record DocumentMetadata(
        Version version,
        VersionVector vector,
        boolean deleted,
        long cas,
        long changeSequence,
        Attributes localAttributes)
        implements Metadata {
    /** Stands for a key that has neither a document nor a tombstone. */
    public static final DocumentMetadata ABSENT =
            new DocumentMetadata(Version.NONE, VersionVector.EMPTY, true, 0, 0, Attributes.EMPTY);

    // The values of the state byte. The last needs cluster version 2.
    static final int LIVE = 0;
    static final int DELETED = 1;
    static final int LIVE_WITH_INHERITED_ATTRIBUTES = 2;

    // The version's timestamp usually equals its vector entry and the CAS, so both differences take one byte.
    public static DocumentMetadata readFrom(ByteReader reader) {
        var vector = VersionVector.readFrom(reader);
        var site = Site.fromId(reader.readByte());
        long timestamp = vector.getEntry(site) + reader.readVarLong();
        int state = readState(reader);
        long cas = timestamp + reader.readVarLong();
        long changeSequence = reader.readVarLong();
        var attributes = Attributes.readFrom(reader);
        return new DocumentMetadata(
                new Version(timestamp, site),
                vector,
                state == DELETED,
                cas,
                changeSequence,
                state == LIVE_WITH_INHERITED_ATTRIBUTES ? Attributes.INHERITED : attributes);
    }

    @Override
    public long timestamp() {
        return version.timestamp();
    }

    @Override
    public Site site() {
        return version.site();
    }

    @Override
    public long getVectorEntry(Site entrySite) {
        return vector.getEntry(entrySite);
    }

    @Override
    public int getLocalAttributeBytes() {
        return localAttributes.getSizeBytes();
    }

    @Override
    public void writeLocalAttributes(ByteWriter writer) {
        (inheritsAttributes() ? Attributes.EMPTY : localAttributes).writeTo(writer);
    }

    @Override
    public DocumentMetadata toMetadata() {
        return this;
    }

    @Override
    public boolean inheritsAttributes() {
        return localAttributes.isInherited();
    }

    public DocumentMetadata withLocalAttributes(Attributes attributes) {
        return new DocumentMetadata(version, vector, deleted, cas, changeSequence, attributes);
    }

    /** Returns a copy with the local attributes of {@code previous}, which is null if the key was absent. */
    public DocumentMetadata withAttributesOf(@Nullable DocumentMetadata previous) {
        return withLocalAttributes(previous == null ? Attributes.EMPTY : previous.localAttributes);
    }

    static int encodeState(boolean isDeleted, boolean inheritsAttributes) {
        if (isDeleted && inheritsAttributes) {
            throw new IllegalArgumentException("a stored tombstone cannot inherit attributes");
        }
        return inheritsAttributes ? LIVE_WITH_INHERITED_ATTRIBUTES : isDeleted ? DELETED : LIVE;
    }

    static int readState(ByteReader reader) {
        int state = reader.readByte();
        if (state > LIVE_WITH_INHERITED_ATTRIBUTES) {
            throw new MalformedDataException("unknown document state: state=" + state);
        }
        return state;
    }
}

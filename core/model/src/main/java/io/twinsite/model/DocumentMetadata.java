package io.twinsite.model;

/**
 * Everything stored for a document or tombstone except its content and its lock.
 *
 * @param version the winning write; replicated
 * @param vector identical at both sites once they converge
 * @param deleted whether the winning write is a delete
 * @param cas site-local compare-and-swap value; positive, and only increases
 * @param changeSequence site-local position of the document's latest change in the partition's change feed
 * @param localAttributes site-local attributes, such as {@code _import}
 */
public record DocumentMetadata(
        Version version,
        VersionVector vector,
        boolean deleted,
        long cas,
        long changeSequence,
        Attributes localAttributes) {
    /** Stands for a key that has neither a document nor a tombstone. */
    public static final DocumentMetadata ABSENT =
            new DocumentMetadata(Version.NONE, VersionVector.EMPTY, true, 0, 0, Attributes.EMPTY);

    // The version's timestamp usually equals its vector entry and the CAS, so both differences take one byte.
    public static DocumentMetadata readFrom(ByteReader reader) {
        var vector = VersionVector.readFrom(reader);
        var site = Site.fromId(reader.readByte());
        long timestamp = vector.getEntry(site) + reader.readVarLong();
        return new DocumentMetadata(
                new Version(timestamp, site),
                vector,
                reader.readBoolean(),
                timestamp + reader.readVarLong(),
                reader.readVarLong(),
                Attributes.readFrom(reader));
    }

    /** Advances {@code reader} as {@link #readFrom} does, without copying the attributes. */
    public static void skipEncoding(ByteReader reader) {
        VersionVector.readFrom(reader);
        Site.fromId(reader.readByte());
        reader.readVarLong();
        reader.readBoolean();
        reader.readVarLong();
        reader.readVarLong();
        reader.skipBytes(reader.readVarInt());
    }

    public void writeTo(ByteWriter writer) {
        vector.writeTo(writer);
        writer.writeByte(version.site().getId());
        writer.writeVarLong(version.timestamp() - vector.getEntry(version.site()));
        writer.writeBoolean(deleted);
        writer.writeVarLong(cas - version.timestamp());
        writer.writeVarLong(changeSequence);
        localAttributes.writeTo(writer);
    }
}

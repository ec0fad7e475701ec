package io.twinsite.model;

/**
 * What the rules read of a document's metadata, whose fields {@link DocumentMetadata} describes. A method that receives
 * this type must not keep it; it keeps the result of {@link #toMetadata} instead.
 */
public sealed interface Metadata permits DocumentMetadata, MetadataView {
    /** Returns the timestamp of the version. */
    long timestamp();

    /** Returns the site of the version. */
    Site site();

    long getVectorEntry(Site entrySite);

    Version version();

    VersionVector vector();

    boolean deleted();

    long cas();

    long changeSequence();

    boolean inheritsAttributes();

    Attributes localAttributes();

    int getLocalAttributeBytes();

    /** Writes the local attributes as {@link Attributes#writeTo} does, and inherited ones as empty. */
    void writeLocalAttributes(ByteWriter writer);

    DocumentMetadata toMetadata();

    /** Writes what {@link DocumentMetadata#readFrom} reads. */
    default void writeTo(ByteWriter writer) {
        writer.writeLong(getVectorEntry(Site.EAST));
        writer.writeLong(getVectorEntry(Site.WEST));
        writer.writeByte(site().getId());
        writer.writeVarLong(timestamp() - getVectorEntry(site()));
        writer.writeByte(DocumentMetadata.encodeState(deleted(), inheritsAttributes()));
        writer.writeVarLong(cas() - timestamp());
        writer.writeVarLong(changeSequence());
        writeLocalAttributes(writer);
    }
}

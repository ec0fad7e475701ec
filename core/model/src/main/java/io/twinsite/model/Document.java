package io.twinsite.model;

/** A stored document or tombstone. */
public record Document(Key key, DocumentMetadata metadata, Content content) {
    public static Document readFrom(ByteReader reader) {
        return new Document(Key.readFrom(reader), DocumentMetadata.readFrom(reader), Content.readFrom(reader));
    }

    public void writeTo(ByteWriter writer) {
        key.writeTo(writer);
        metadata.writeTo(writer);
        content.writeTo(writer);
    }
}

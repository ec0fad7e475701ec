package io.twinsite.server.verify;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Checksums;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** The replicated state of one document or tombstone: everything but its CAS, lock and local attributes. */
record KeyDigest(Key key, Version version, VersionVector vector, boolean deleted, long digest) {
    /** A document that expires by {@code cutoffMillis} counts as its tombstone, because each site takes that step itself. */
    static KeyDigest fromDocument(Document document, long cutoffMillis) {
        DocumentMetadata metadata = document.metadata();
        boolean isDeleted = metadata.deleted() || document.content().expiresBy(cutoffMillis);
        Content content = isDeleted ? Content.EMPTY : document.content();
        var header = new ByteWriter();
        document.key().writeTo(header);
        metadata.version().writeTo(header);
        metadata.vector().writeTo(header);
        header.writeBoolean(isDeleted);
        header.writeInt(content.flags());
        content.userAttributes().writeTo(header);
        if (content.hasExpiry()) {
            header.writeLong(content.expiryMillis());
        }
        MessageDigest hash = Checksums.createSha256();
        hash.update(header.getBuffer(), 0, header.getSize());
        long digest = ByteBuffer.wrap(hash.digest(content.body())).getLong();
        return new KeyDigest(document.key(), metadata.version(), metadata.vector(), isDeleted, digest);
    }
}

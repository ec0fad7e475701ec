package io.twinsite.server.verify;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Checksums;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** The replicated state of one document or tombstone: everything but its CAS, lock and local attributes. */
record KeyDigest(Key key, Version version, VersionVector vector, boolean deleted, long digest) {
    static KeyDigest fromDocument(Document document) {
        DocumentMetadata metadata = document.metadata();
        var header = new ByteWriter();
        document.key().writeTo(header);
        metadata.version().writeTo(header);
        metadata.vector().writeTo(header);
        header.writeBoolean(metadata.deleted());
        header.writeInt(document.content().flags());
        document.content().userAttributes().writeTo(header);
        if (document.content().hasExpiry()) {
            header.writeLong(document.content().expiryMillis());
        }
        MessageDigest hash = Checksums.createSha256();
        hash.update(header.getBuffer(), 0, header.getSize());
        long digest = ByteBuffer.wrap(hash.digest(document.content().body())).getLong();
        return new KeyDigest(document.key(), metadata.version(), metadata.vector(), metadata.deleted(), digest);
    }
}

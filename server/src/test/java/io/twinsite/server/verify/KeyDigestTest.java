package io.twinsite.server.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import org.junit.jupiter.api.Test;

class KeyDigestTest {
    private static final long EXPIRY_MILLIS = 5000;
    private static final Content CONTENT = Content.ofRaw(1, new byte[] {1}).withExpiry(EXPIRY_MILLIS);

    @Test
    void equatesDocumentWithItsTombstoneOnlyFromExpiryTime() {
        var document = createDocument(false, CONTENT);
        var tombstone = createDocument(true, Content.EMPTY.withExpiry(EXPIRY_MILLIS));

        assertThat(KeyDigest.fromDocument(document, EXPIRY_MILLIS))
                .isEqualTo(KeyDigest.fromDocument(tombstone, EXPIRY_MILLIS));
        assertThat(KeyDigest.fromDocument(document, EXPIRY_MILLIS - 1))
                .isNotEqualTo(KeyDigest.fromDocument(tombstone, EXPIRY_MILLIS - 1));
    }

    @Test
    void distinguishesExpiryTimes() {
        assertThat(KeyDigest.fromDocument(createDocument(false, CONTENT), 0))
                .isNotEqualTo(KeyDigest.fromDocument(createDocument(false, CONTENT.withExpiry(6000)), 0));
    }

    private static Document createDocument(boolean isDeleted, Content content) {
        var version = new Version(1, Site.EAST);
        var metadata = new DocumentMetadata(
                version, VersionVector.EMPTY.withVersion(version), isDeleted, 1, 1, Attributes.EMPTY);
        return new Document(Key.of("session-7"), metadata, content);
    }
}

package io.twinsite.model;

import java.util.Arrays;
import java.util.Objects;

/**
 * The replicated payload of a write.
 *
 * @param flags the client's opaque 32 bits
 * @param encoding how {@code body} is encoded; only the partition state machine interprets values other than {@link #RAW}
 * @param body the encoded body, carried unchanged through the log, the replicas, the link and the engine
 * @param userAttributes the replicated attributes
 * @param expiryMillis the time in epoch milliseconds at which the document expires (rule 11), or {@link #NO_EXPIRY}
 */
public record Content(int flags, int encoding, byte[] body, Attributes userAttributes, long expiryMillis) {
    public static final long NO_EXPIRY = 0;

    /** The encoding of a body that holds the client's bytes. */
    public static final int RAW = 0;

    /** The flags with which the Couchbase SDKs mark a JSON document. */
    public static final int JSON_FLAGS = 2 << 24;

    /** The flags with which the Couchbase SDKs mark a binary document. */
    public static final int BINARY_FLAGS = 3 << 24;

    /** The content of a tombstone or a purge marker. */
    public static final Content EMPTY = ofRaw(0, new byte[0]);

    /** Creates a content that does not expire. */
    public Content(int flags, int encoding, byte[] body, Attributes userAttributes) {
        this(flags, encoding, body, userAttributes, NO_EXPIRY);
    }

    public static Content ofRaw(int flags, byte[] body) {
        return new Content(flags, RAW, body, Attributes.EMPTY);
    }

    public static Content readFrom(ByteReader reader) {
        return new ContentView().wrap(reader).decodeContent();
    }

    public void writeTo(ByteWriter writer) {
        new ContentView().wrap(this).writeTo(writer);
    }

    public Content withBody(byte[] newBody) {
        return new Content(flags, encoding, newBody, userAttributes, expiryMillis);
    }

    public Content withRawBody(byte[] rawBody) {
        return new Content(flags, RAW, rawBody, userAttributes, expiryMillis);
    }

    public Content withExpiry(long newExpiryMillis) {
        return new Content(flags, encoding, body, userAttributes, newExpiryMillis);
    }

    public boolean expiresBy(long timeMillis) {
        return hasExpiry() && expiryMillis <= timeMillis;
    }

    public boolean hasExpiry() {
        return expiryMillis != NO_EXPIRY;
    }

    /** Returns the other fields with an empty raw body. */
    public Content omitBody() {
        return withRawBody(EMPTY.body);
    }

    public int getSizeBytes() {
        return body.length + userAttributes.getSizeBytes();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Content content
                && flags == content.flags
                && encoding == content.encoding
                && expiryMillis == content.expiryMillis
                && Arrays.equals(body, content.body)
                && userAttributes.equals(content.userAttributes);
    }

    @Override
    public int hashCode() {
        return Objects.hash(flags, encoding, Arrays.hashCode(body), userAttributes) ^ Long.hashCode(expiryMillis);
    }

    @Override
    public String toString() {
        return "Content[flags=%d, encoding=%d, bodyBytes=%d, expiryMillis=%d]"
                .formatted(flags, encoding, body.length, expiryMillis);
    }
}

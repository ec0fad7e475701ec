package io.twinsite.partition.state;

import org.jspecify.annotations.Nullable;

/** A change to one document that the leader has decided. In an entry, its code is followed by a record. */
public enum DocumentEffect {
    /** Stores a local write, and appends it to the outbound stream. Its sequence and creation time follow the record. */
    LOCAL_WRITE(32),

    /** Stores a write from the other site. */
    REPLICATED_WRITE(33),

    /** Replaces the metadata, and appears in the change feed. */
    IMPORT(34),

    /** Replaces the metadata, unseen by the change feed. */
    METADATA_UPDATE(35),

    /** Makes the content read as damaged, because the other site has lost it. */
    CONTENT_LOSS(36),

    /** Removes a tombstone. Only the key and the change sequence of the record matter. */
    REMOVAL(37),

    /** Stores the same version with another encoding of its body, unseen by the change feed and the stream. */
    REENCODING(38);

    private static final int FIRST_CODE = 32;
    private static final DocumentEffect[] EFFECTS = values();

    private final int code;

    DocumentEffect(int code) {
        this.code = code;
    }

    /** Returns null for the code of an {@link Effect}. */
    public static @Nullable DocumentEffect findByCode(int code) {
        return code >= FIRST_CODE && code < FIRST_CODE + EFFECTS.length ? EFFECTS[code - FIRST_CODE] : null;
    }

    public int getCode() {
        return code;
    }

    public boolean hasContent() {
        return isWrite() || this == REENCODING;
    }

    public boolean isWrite() {
        return this == LOCAL_WRITE || this == REPLICATED_WRITE;
    }

    public boolean keepsContent() {
        return this == IMPORT || this == METADATA_UPDATE;
    }
}

package io.twinsite.tools.load;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A write that replaces a document's body, flags and user attributes, or deletes it.
 *
 * @param expectedCas the CAS that the document must have; meaningful only for {@link Mode#REPLACE} and an attempt at a {@link
 *     Mode#DELETE}
 * @param readTimestamp if the caller has just tested the condition of an insert or a replacement, the timestamp of the
 *     version that it saw, or 0 for none. That saves a read
 * @param sourceTimestamp the timestamp that the write keeps (rule 13), which replaces any condition; 0 for none
 */
public record ContentWrite(
        Key key, Content content, Mode mode, long expectedCas, OptionalLong readTimestamp, long sourceTimestamp) {
    public enum Mode {
        INSERT,
        UPSERT,
        REPLACE,
        /** Succeeds for an absent document too. */
        DELETE
    }

    public ContentWrite(Key key, Content content, Mode mode, long expectedCas, OptionalLong readTimestamp) {
        this(key, content, mode, expectedCas, readTimestamp, 0);
    }

    public ContentWrite(Key key, Content content, Mode mode, long expectedCas) {
        this(key, content, mode, expectedCas, OptionalLong.empty());
    }

    /** Null {@code content} deletes. */
    static ContentWrite ofMigration(Key key, @Nullable Content content, long sourceTimestamp) {
        return new ContentWrite(
                key,
                Objects.requireNonNullElse(content, Content.EMPTY),
                content == null ? Mode.DELETE : Mode.UPSERT,
                0,
                OptionalLong.empty(),
                sourceTimestamp);
    }

    public ContentWrite(Key key, Content content, Mode mode) {
        this(key, content, mode, 0);
    }
}

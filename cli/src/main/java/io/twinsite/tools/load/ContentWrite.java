package io.twinsite.tools.load;

import io.twinsite.model.Content;
import io.twinsite.model.Key;

/**
 * A write that replaces a document's body, flags and user attributes.
 *
 * @param expectedCas the CAS that the document must have; meaningful only for {@link Mode#REPLACE}
 */
public record ContentWrite(Key key, Content content, Mode mode, long expectedCas) {
    public enum Mode {
        INSERT,
        UPSERT,
        REPLACE
    }

    public ContentWrite(Key key, Content content, Mode mode) {
        this(key, content, mode, 0);
    }
}

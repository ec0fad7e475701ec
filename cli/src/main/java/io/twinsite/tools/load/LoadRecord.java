package io.twinsite.tools.load;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import org.jspecify.annotations.Nullable;

/**
 * One record of the input, and the line at which it starts, counted from 1.
 *
 * @param content null for a delete
 * @param sourceTimestamp see {@link ContentWrite}
 */
record LoadRecord(long lineNumber, Key key, @Nullable Content content, long sourceTimestamp) {
    LoadRecord(long lineNumber, Key key, @Nullable Content content) {
        this(lineNumber, key, content, 0);
    }
}

package io.twinsite.tools.load;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import org.jspecify.annotations.Nullable;

/**
 * One record of the input, and the line at which it starts, counted from 1.
 *
 * @param content null for a delete
 */
record LoadRecord(long lineNumber, Key key, @Nullable Content content) {}

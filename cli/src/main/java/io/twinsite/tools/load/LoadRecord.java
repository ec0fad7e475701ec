package io.twinsite.tools.load;

import io.twinsite.model.Content;
import io.twinsite.model.Key;

/** One document of the input, and the line that holds it, counted from 1. */
record LoadRecord(long lineNumber, Key key, Content content) {}

/** Implements rule 10: detects that a side of a stream has gone backward, and merges or copies full state. */
package io.twinsite.recovery.resync;

/** Serves the change feed: from memory for recent changes, and from a document scan for older cursors. */
package io.twinsite.partition.feed;

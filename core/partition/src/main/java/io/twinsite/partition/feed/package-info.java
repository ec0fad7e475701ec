/** Serves the change feed: from the stored blocks of recent changes, and from a document scan for older cursors. */
package io.twinsite.partition.feed;

/** Holds the store's part of rule 9: discarding replaced bodies at the source, and tracking missing ones at the target. */
package io.twinsite.partition.backlog;

/**
 * Stores each partition's recent changes as a chain of checksummed blocks, in files that a node's partitions share.
 *
 * <p>A shard thread only changes memory. Flushes write the blocks, and background threads read them. This package starts
 * no threads and is deterministic.
 */
package io.twinsite.storage.changes;

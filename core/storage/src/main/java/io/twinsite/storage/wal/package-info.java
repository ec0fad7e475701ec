/**
 * Implements the write-ahead log that all Raft groups of a node share.
 *
 * <p>Each shard encodes records into batches through its {@link io.twinsite.storage.wal.ShardLog}. One writer combines
 * the waiting batches into a commit and syncs it once. Only {@link io.twinsite.storage.wal.WalService} starts threads;
 * the rest is deterministic and performs I/O through {@link io.twinsite.storage.disk.Disk}.
 */
package io.twinsite.storage.wal;

/**
 * Composes Raft, the partitions and the replicator into shards, which both the server and the simulator run.
 *
 * <p>Performs no I/O and starts no threads; the caller supplies clocks, storage and a transport.
 */
package io.twinsite.shard;

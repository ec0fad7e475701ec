/**
 * Runs many Raft groups on one thread. {@link io.twinsite.raft.MultiRaft} is the entry point; core/raft/README.md
 * describes the protocol.
 *
 * <p>Depends on {@code io.twinsite.model} for its byte codec and clock only. Performs no I/O and starts no threads.
 * Node IDs are positive, and 0 means no node. Byte arrays are shared, not copied, and must not be modified.
 */
package io.twinsite.raft;

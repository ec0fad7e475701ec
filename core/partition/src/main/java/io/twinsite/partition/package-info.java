/**
 * Implements a partition as a replicated state machine.
 *
 * <p>The leader evaluates each request against its newest state, uncommitted entries included, and replicates the
 * effects; followers apply them without reading. Start at {@link io.twinsite.partition.Partition}. The module starts no
 * threads, and reaches time, randomness, Raft and storage only through injected interfaces.
 */
package io.twinsite.partition;

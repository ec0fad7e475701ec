/**
 * Repairs, saves and resynchronizes a partition's data after damage or loss. README.md has the escalation order.
 *
 * <p>Start at {@link io.twinsite.recovery.ReplicaRecovery} and {@link io.twinsite.recovery.LeaderRecovery}, which implement
 * the partition's hooks. The module starts no threads and performs no I/O.
 */
package io.twinsite.recovery;

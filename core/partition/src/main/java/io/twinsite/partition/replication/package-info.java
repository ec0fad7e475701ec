/** Holds a leader's two ends of the cross-site stream: resolution, the checkpoint and tombstone purges (rules 2-4 and 7). */
package io.twinsite.partition.replication;

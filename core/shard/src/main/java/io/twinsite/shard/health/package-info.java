/** Decides whether a node is healthy enough to lead partitions (journal/node-health.md). */
package io.twinsite.shard.health;

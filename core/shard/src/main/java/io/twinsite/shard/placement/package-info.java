/** Decides which nodes hold each partition's replicas. */
package io.twinsite.shard.placement;

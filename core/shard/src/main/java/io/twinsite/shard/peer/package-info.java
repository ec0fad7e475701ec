/** Identifies the nodes of both sites, and addresses frames to their shards. */
package io.twinsite.shard.peer;

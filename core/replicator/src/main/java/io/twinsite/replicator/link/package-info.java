/** Orders, paces and monitors the frames between one shard and one remote node. */
package io.twinsite.replicator.link;

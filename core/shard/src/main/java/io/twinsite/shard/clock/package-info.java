/** Derives a node's running time from the wall clocks of both sites (rule 8). */
package io.twinsite.shard.clock;

/** Tells every node of both sites who leads each partition, and compares the clocks within a site. */
package io.twinsite.shard.routing;

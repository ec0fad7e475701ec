/** Lets a node that no longer leads a partition finish its clients' requests, and decides when it may exit. */
package io.twinsite.shard.handover;

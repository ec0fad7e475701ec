/** Fetches copies of damaged document records from the other replicas of both sites. */
package io.twinsite.shard.repair;

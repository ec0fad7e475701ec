/** Presents a led partition to the replicator as a {@code ChangeSource} and a {@code TargetStore}. */
package io.twinsite.shard.replication;

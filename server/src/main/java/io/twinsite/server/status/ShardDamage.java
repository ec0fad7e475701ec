package io.twinsite.server.status;

import io.twinsite.shard.repair.RepairStatus;

/** One shard's damaged records and replicas, and its repairs since the node started. */
public record ShardDamage(RepairStatus records, int damagedReplicaCount, long repairedReplicaCount) {}

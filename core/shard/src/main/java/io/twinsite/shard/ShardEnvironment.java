package io.twinsite.shard;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.NodeClock;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.recovery.salvage.SalvageStore;
import io.twinsite.shard.health.NodeHealth;
import io.twinsite.shard.peer.ShardTransport;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.storage.StorageEngine;
import io.twinsite.storage.wal.WriteAheadLog;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Everything through which a shard reaches the outside.
 *
 * @param random used by this shard only; must yield different values on each boot
 * @param executor runs an action as a later input of the shard; may be called from any thread
 * @param backlogBytes the size of the node's mutation logs, to which each of its shards adds its own
 */
public record ShardEnvironment(
        NodeClock clock,
        RandomGenerator random,
        Executor executor,
        WriteAheadLog wal,
        StorageEngine engine,
        SalvageStore salvage,
        DictionaryRegistry dictionaries,
        ShardTransport transport,
        LeaderDirectory leaders,
        NodeHealth health,
        AtomicLong backlogBytes,
        ClusterVersion clusterVersion) {}

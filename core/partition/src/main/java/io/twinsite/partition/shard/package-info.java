/** Holds what the partitions of one shard thread share: clocks, settings, timers, budgets and counters. */
package io.twinsite.partition.shard;

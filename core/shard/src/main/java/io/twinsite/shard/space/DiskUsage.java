package io.twinsite.shard.space;

/**
 * A recent measurement of a node's disk.
 *
 * @param freeBytes includes the preallocated space
 * @param reserveBytes see {@link DiskReserve#reserveBytes}
 */
public record DiskUsage(long freeBytes, long reserveBytes, long engineBytes) {}

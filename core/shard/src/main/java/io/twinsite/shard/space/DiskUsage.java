package io.twinsite.shard.space;

/**
 * A recent measurement of a node's disk.
 *
 * @param freeBytes see {@link DiskMonitor#getAvailableBytes}
 * @param reserveBytes see {@link DiskReserve#reserveBytes}
 * @param capacityBytes the free space plus the size of the engine and the log, which this node's writes leave unchanged
 */
public record DiskUsage(long freeBytes, long reserveBytes, long engineBytes, long capacityBytes) {}

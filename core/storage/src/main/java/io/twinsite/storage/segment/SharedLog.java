package io.twinsite.storage.segment;

import io.twinsite.storage.EntryParser;
import io.twinsite.storage.wal.WriteAheadLog;

/**
 * The log to whose entries an engine refers. It has as many shards as the engine, and has written no commit yet.
 *
 * @param disk the directory of {@code wal}
 */
public record SharedLog(WriteAheadLog wal, SegmentDisk disk, EntryParser parser) {}

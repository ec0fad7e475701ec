package io.twinsite.storage.index;

import java.util.List;

/** The entries of an index or of an index snapshot, in scan order. Thread-safe, because readahead lists them too. */
public sealed interface IndexView permits PartitionIndex, PartitionIndex.Snapshot {
    /** Returns at least {@code minCount} entries unless fewer remain. The result never splits a position. */
    List<IndexEntry> listEntries(long fromPosition, int minCount);
}

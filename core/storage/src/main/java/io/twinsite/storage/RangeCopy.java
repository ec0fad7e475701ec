package io.twinsite.storage;

import java.util.List;

/**
 * All records that one replica holds in {@code range}. A backlog has one record per mutation.
 *
 * @param appliedIndex the records reflect at least the log entries up to this index
 * @param firstSequence the replica has trimmed the mutations before this sequence
 */
public record RangeCopy(KeyRange range, long appliedIndex, long firstSequence, List<TableRecord> records) {}

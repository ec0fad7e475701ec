package io.twinsite.storage.keyvalue;

import io.twinsite.storage.KeyRange;
import io.twinsite.storage.TableRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Marks the state records of one batch whose partitions still have a lost range after it. Releases before 0.2.0 ignore
 * {@link LostRangeFiles}, but discard a partition whose state begins with the flag of an unfinished import.
 */
final class IncompleteStates {
    private final List<TableRecord> states = new ArrayList<>();
    private final List<KeyRange> completedRanges = new ArrayList<>();

    void recordPut(byte[] key, byte[] value) {
        if (KeySpace.getSpaceId(key) == KeySpace.PARTITION_STATE) {
            states.add(new TableRecord(key, value));
        }
    }

    void recordCompletedRange(KeyRange range) {
        completedRanges.add(range);
    }

    /** Returns the records to append to the batch, given the {@code lostRanges} before it. */
    List<TableRecord> listMarkedStates(KeyRangeSet lostRanges) {
        if (lostRanges.isEmpty()) {
            return List.of();
        }
        var remainingRanges = new KeyRangeSet();
        lostRanges.listRanges().forEach(remainingRanges::addRange);
        completedRanges.forEach(remainingRanges::removeRange);
        return states.stream()
                .filter(state -> !remainingRanges
                        .listRanges(KeySpace.getPartitionBounds(
                                KeySpace.ofKey(state.key()).partition()))
                        .isEmpty())
                .map(IncompleteStates::markState)
                .toList();
    }

    private static TableRecord markState(TableRecord state) {
        byte[] value = state.value().clone();
        value[0] = 1;
        return new TableRecord(state.key(), value);
    }
}

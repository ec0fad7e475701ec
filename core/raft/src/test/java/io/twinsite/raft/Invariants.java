package io.twinsite.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The safety properties, checked on every event that could break them. Each failure starts with the property's name. */
final class Invariants {
    private record GroupTerm(int groupId, long term) {}

    private record GroupEpoch(int groupId, long epoch) {}

    private final Map<GroupTerm, Integer> leaders = new HashMap<>();
    private final Map<GroupEpoch, List<Long>> committedValues = new HashMap<>();
    private final Map<Integer, Long> newestEpochs = new HashMap<>();

    /** Returns the longest sequence that any replica has applied in the newest recovery epoch. */
    List<Long> getCommittedValues(int groupId) {
        return committedValues.getOrDefault(new GroupEpoch(groupId, newestEpochs.getOrDefault(groupId, 0L)), List.of());
    }

    /** Forgets everything, after a wipe of all disks. */
    void clearHistory() {
        leaders.clear();
        committedValues.clear();
        newestEpochs.clear();
    }

    /** A term has at most one leader. */
    void checkElectionSafety(int groupId, long term, int leaderId) {
        Integer otherLeaderId = leaders.putIfAbsent(new GroupTerm(groupId, term), leaderId);
        if (otherLeaderId != null && otherLeaderId != leaderId) {
            throw new AssertionError("ElectionSafety: groupId=%d, term=%d, leaderIds=[%d, %d]"
                    .formatted(groupId, term, leaderId, otherLeaderId));
        }
    }

    /** No two replicas ever apply different entries at one index, so no committed entry is lost or replaced. */
    void checkStateMachineSafety(int groupId, long epoch, List<Long> values, int firstNewOffset) {
        newestEpochs.merge(groupId, epoch, Math::max);
        List<Long> expectedValues =
                committedValues.computeIfAbsent(new GroupEpoch(groupId, epoch), unused -> new ArrayList<>());
        for (int offset = Math.min(firstNewOffset, expectedValues.size()); offset < values.size(); offset++) {
            if (offset == expectedValues.size()) {
                expectedValues.add(values.get(offset));
            } else if (!expectedValues.get(offset).equals(values.get(offset))) {
                throw new AssertionError("StateMachineSafety: groupId=%d, index=%d, value=%d, expectedValue=%d"
                        .formatted(groupId, offset + 1, values.get(offset), expectedValues.get(offset)));
            }
        }
    }

    /** A confirmed read sees every entry that any replica had applied when the read began. */
    void checkLinearizableRead(int groupId, long epoch, long expectedIndex, long appliedIndex) {
        if (epoch == newestEpochs.getOrDefault(groupId, 0L) && appliedIndex < expectedIndex) {
            throw new AssertionError("LinearizableRead: groupId=%d, appliedIndex=%d, expectedIndex=%d"
                    .formatted(groupId, appliedIndex, expectedIndex));
        }
    }
}

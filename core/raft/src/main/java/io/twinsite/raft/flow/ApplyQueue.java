package io.twinsite.raft.flow;

import java.util.function.IntConsumer;

/**
 * The followers whose committed entries wait to be applied. No client waits for a follower, and a batch of one group's
 * entries causes fewer cache misses than the same entries one at a time (journal/hot-path.md).
 */
public final class ApplyQueue {
    public static final long DELAY_MILLIS = 60;

    /** A longer batch would save little more, and would delay the shard's other work. */
    public static final int MAX_DELAYED_ENTRY_COUNT = 24;

    /** Spreads the groups that become due in one tick over its turns. Overdue groups are exempt. */
    private static final int MAX_GROUPS_PER_TURN = 6;

    private final GroupQueue groups;
    private final long[] dueMillis;

    public ApplyQueue(int groupIdLimit) {
        groups = new GroupQueue(groupIdLimit);
        dueMillis = new long[groupIdLimit];
    }

    public void addGroup(int groupId, long nowMillis) {
        if (groups.add(groupId)) {
            dueMillis[groupId] = nowMillis + DELAY_MILLIS;
        }
    }

    /** Removes one turn's share of the due groups, or only the overdue ones, and passes each to {@code action}. */
    public void drainDueGroups(long nowMillis, boolean isOnlyOverdue, IntConsumer action) {
        for (int count = 0; groups.getSize() > 0; count++) {
            long graceMillis = count < MAX_GROUPS_PER_TURN && !isOnlyOverdue ? 0 : DELAY_MILLIS / 2;
            if (nowMillis < dueMillis[groups.getFirst()] + graceMillis) {
                return;
            }
            action.accept(groups.removeFirst());
        }
    }
}

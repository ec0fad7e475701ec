package io.twinsite.raft.flow;

import static io.twinsite.scheduler.RoundSchedule.NEVER;

import java.util.function.IntConsumer;

/** At most one deadline per group, with a resolution finer than a tick. Suits the few groups with a round in flight. */
public final class GroupDeadlines {
    private final GroupQueue groups;
    private final long[] deadlineNanos;
    private long earliestNanos = NEVER;

    public GroupDeadlines(int groupIdLimit) {
        groups = new GroupQueue(groupIdLimit);
        deadlineNanos = new long[groupIdLimit];
    }

    public void setDeadline(int groupId, long nanos) {
        deadlineNanos[groupId] = nanos;
        earliestNanos = Math.min(earliestNanos, nanos);
        groups.add(groupId);
    }

    public void clearDeadline(int groupId) {
        deadlineNanos[groupId] = NEVER;
    }

    /** Returns the number of deadlines, including those cleared since {@link #expireDeadlines}. */
    public int getSize() {
        return groups.getSize();
    }

    /** Returns the earliest of the deadlines that {@link #getSize} counts. */
    public long getEarliestNanos() {
        return earliestNanos;
    }

    /** Removes the deadlines up to {@code nowNanos}, and passes their groups to {@code action}. */
    public void expireDeadlines(long nowNanos, IntConsumer action) {
        earliestNanos = NEVER;
        for (int remaining = groups.getSize(); remaining > 0; remaining--) {
            int groupId = groups.removeFirst();
            if (deadlineNanos[groupId] <= nowNanos) {
                action.accept(groupId);
            } else if (deadlineNanos[groupId] != NEVER) {
                setDeadline(groupId, deadlineNanos[groupId]);
            }
        }
    }
}

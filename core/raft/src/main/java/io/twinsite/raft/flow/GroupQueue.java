package io.twinsite.raft.flow;

/** A FIFO queue of distinct group IDs. It lets ticks and flushes skip the groups that have nothing to do. */
public final class GroupQueue {
    private final int[] groupIds;
    private final boolean[] isQueued;
    private int head;
    private int size;

    public GroupQueue(int groupIdLimit) {
        groupIds = new int[groupIdLimit];
        isQueued = new boolean[groupIdLimit];
    }

    public int getSize() {
        return size;
    }

    /** Returns false if the group is already queued. */
    public boolean add(int groupId) {
        if (isQueued[groupId]) {
            return false;
        }
        isQueued[groupId] = true;
        groupIds[(head + size) % groupIds.length] = groupId;
        size++;
        return true;
    }

    public int getFirst() {
        return groupIds[head];
    }

    public int removeFirst() {
        int groupId = groupIds[head];
        head = (head + 1) % groupIds.length;
        size--;
        isQueued[groupId] = false;
        return groupId;
    }
}

package io.twinsite.raft;

/** A FIFO queue of distinct group IDs. It lets ticks and flushes skip the groups that have nothing to do. */
final class GroupQueue {
    private final int[] groupIds;
    private final boolean[] isQueued;
    private int head;
    private int size;

    GroupQueue(int groupIdLimit) {
        groupIds = new int[groupIdLimit];
        isQueued = new boolean[groupIdLimit];
    }

    int getSize() {
        return size;
    }

    /** Returns false if the group is already queued. */
    boolean add(int groupId) {
        if (isQueued[groupId]) {
            return false;
        }
        isQueued[groupId] = true;
        groupIds[(head + size) % groupIds.length] = groupId;
        size++;
        return true;
    }

    int getFirst() {
        return groupIds[head];
    }

    int removeFirst() {
        int groupId = groupIds[head];
        head = (head + 1) % groupIds.length;
        size--;
        isQueued[groupId] = false;
        return groupId;
    }
}

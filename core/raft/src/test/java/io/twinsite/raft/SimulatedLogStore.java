package io.twinsite.raft;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A log store with the weakest guarantee that the interface allows: a crash keeps any prefix of the unsynced writes. */
final class SimulatedLogStore implements RaftLogStore {
    private static final int BYTES_PER_WRITE = 200;

    private static final class GroupImage {
        final IdentityHashMap<LogEntry, Long> storeOffsets = new IdentityHashMap<>();
        final List<LogEntry> entries = new ArrayList<>();
        final Set<LogEntry> damagedEntries = Collections.newSetFromMap(new IdentityHashMap<>());
        LogPosition base = LogPosition.ZERO;
        byte[] state;
        boolean isEndUncertain;

        int getOffset(long index) {
            return Math.toIntExact(index - base.index() - 1);
        }
    }

    private record Write(int groupId, Consumer<GroupImage> effect) {}

    private final Map<Integer, GroupImage> images = new TreeMap<>();
    private final List<Write> writes = new ArrayList<>();
    private int submittedWriteCount;
    private int durableWriteCount;
    private final List<Long> readOffsets = new ArrayList<>();

    SimulatedLogStore copyAfterCrash(RandomGenerator random) {
        return copyWrites(
                random.nextBoolean() ? durableWriteCount : random.nextInt(durableWriteCount, writes.size() + 1));
    }

    SimulatedLogStore copyDurableWrites() {
        return copyWrites(durableWriteCount);
    }

    private SimulatedLogStore copyWrites(int survivorCount) {
        var copy = new SimulatedLogStore();
        writes.subList(0, survivorCount).forEach(write -> copy.addWrite(write.groupId(), write.effect()));
        copy.markDurable(copy.submitBatch());
        return copy;
    }

    long getSubmittedBatch() {
        return submittedWriteCount;
    }

    boolean needsSync() {
        return submittedWriteCount > durableWriteCount;
    }

    void markDurable(long batchNumber) {
        durableWriteCount = (int) batchNumber;
    }

    List<Long> getReadOffsets() {
        return readOffsets;
    }

    @Override
    public int[] getGroupIds() {
        return images.keySet().stream()
                .filter(groupId -> getState(groupId) != null)
                .mapToInt(Integer::intValue)
                .toArray();
    }

    @Override
    public byte[] getState(int groupId) {
        return getImage(groupId).state;
    }

    @Override
    public void putState(int groupId, byte[] state) {
        addWrite(groupId, image -> {
            image.state = state;
            image.isEndUncertain = false;
        });
    }

    @Override
    public long getFirstIndex(int groupId) {
        return getImage(groupId).base.index() + 1;
    }

    @Override
    public long getLastIndex(int groupId) {
        return getFirstIndex(groupId) + getImage(groupId).entries.size() - 1;
    }

    @Override
    public long getTerm(int groupId, long index) {
        GroupImage image = getImage(groupId);
        return index == image.base.index()
                ? image.base.term()
                : image.entries.get(image.getOffset(index)).term();
    }

    @Override
    public long getEntryOffset(int groupId, long index) {
        GroupImage image = getImage(groupId);
        return image.storeOffsets.get(image.entries.get(image.getOffset(index)));
    }

    @Override
    public LogEntry readEntry(int groupId, long index) {
        readOffsets.add(getEntryOffset(groupId, index));
        GroupImage image = getImage(groupId);
        LogEntry entry = image.entries.get(image.getOffset(index));
        return image.damagedEntries.contains(entry) ? null : entry;
    }

    @Override
    public long getLastLostIndex(int groupId) {
        GroupImage image = getImage(groupId);
        for (long index = getLastIndex(groupId); index > image.base.index(); index--) {
            if (image.damagedEntries.contains(image.entries.get(image.getOffset(index)))) {
                return index;
            }
        }
        return 0;
    }

    @Override
    public boolean isLogEndUncertain(int groupId) {
        return getImage(groupId).isEndUncertain;
    }

    /** Makes a stopped node's store doubt that its last entry was the last one written. */
    void damageLogEnd(int groupId) {
        addWrite(groupId, image -> image.isEndUncertain = true);
        markDurable(submitBatch());
    }

    /** Makes a stopped node's store lose the entries after {@code lastIndex}, and keep its state record. */
    void loseEntriesAfter(int groupId, long lastIndex) {
        addWrite(
                groupId,
                image -> image.entries
                        .subList(image.getOffset(lastIndex) + 1, image.entries.size())
                        .clear());
        damageLogEnd(groupId);
    }

    /** Makes an entry of a stopped node's store unreadable. */
    void damageEntry(int groupId, long index) {
        addWrite(groupId, image -> image.damagedEntries.add(image.entries.get(image.getOffset(index))));
        markDurable(submitBatch());
    }

    @Override
    public void appendEntry(int groupId, long index, LogEntry cachedEntry) {
        var entry = new LogEntry(cachedEntry.term(), cachedEntry.type(), cachedEntry.payload());
        long storeOffset = (long) writes.size() * BYTES_PER_WRITE;
        addWrite(groupId, image -> {
            image.storeOffsets.put(entry, storeOffset);
            image.entries.subList(image.getOffset(index), image.entries.size()).clear();
            image.entries.add(entry);
        });
    }

    @Override
    public void compactLog(int groupId, long index, long term) {
        addWrite(groupId, image -> {
            image.entries.subList(0, image.getOffset(index) + 1).clear();
            image.base = new LogPosition(term, index);
        });
    }

    @Override
    public void resetLog(int groupId, long index, long term) {
        addWrite(groupId, image -> {
            image.entries.clear();
            image.base = new LogPosition(term, index);
        });
    }

    @Override
    public long submitBatch() {
        submittedWriteCount = writes.size();
        return submittedWriteCount;
    }

    private void addWrite(int groupId, Consumer<GroupImage> effect) {
        effect.accept(getImage(groupId));
        writes.add(new Write(groupId, effect));
    }

    private GroupImage getImage(int groupId) {
        return images.computeIfAbsent(groupId, unused -> new GroupImage());
    }
}

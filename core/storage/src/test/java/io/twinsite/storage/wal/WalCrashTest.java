package io.twinsite.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.Disk;
import io.twinsite.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Cuts the power at random disk operations, and compares the recovered log with a model. */
class WalCrashTest {
    private static final int GROUP_COUNT = 3;
    private static final int CRASH_COUNT = 30;
    private static final WalOptions OPTIONS = new WalOptions(1, 6 * Disk.BLOCK_BYTES, 2);

    private record Entry(long term, int payloadHash) {}

    private record Group(int stateHash, long baseIndex, long baseTerm, List<Entry> entries) {}

    private final Group[] model = new Group[GROUP_COUNT];
    private final List<List<Group>> modelByBatch = new ArrayList<>();
    private SplittableRandom random;
    private MemoryDisk disk = new MemoryDisk();
    private ShardLog shard;
    private int durableBatch;
    private long term = 1;

    static LongStream getSeeds() {
        return LongStream.range(0, 100);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("getSeeds")
    void recoversPrefixThatIncludesEveryDurableBatch(long seed) {
        random = new SplittableRandom(seed);
        Arrays.fill(model, new Group(0, 0, 0, List.of()));
        modelByBatch.add(List.of(model));

        for (int crashIndex = 0; crashIndex < CRASH_COUNT; crashIndex++) {
            disk.failAfterOperations(random.nextInt(random.nextBoolean() ? 20 : 200));
            try {
                runUntilDiskFails();
            } catch (StorageException exception) {
                assertThat(exception).isNotInstanceOf(CorruptionException.class).hasMessageContaining("Input/output");
            }
            // Keeping the disk is a process crash: unsynced writes stay visible until a later power loss.
            disk = random.nextInt(3) == 0 ? disk : disk.copyAfterPowerLoss(random);
        }
    }

    private void runUntilDiskFails() {
        var log = WriteAheadLog.open(disk, OPTIONS);
        shard = log.getShard(0);
        List<Group> recovered = readGroups();
        assertThat(modelByBatch.subList(durableBatch, modelByBatch.size())).contains(recovered);
        Arrays.setAll(model, recovered::get);
        modelByBatch.clear();
        modelByBatch.add(recovered);
        durableBatch = 0;
        while (true) {
            random.ints(random.nextInt(6), 0, GROUP_COUNT).forEach(this::changeGroup);
            shard.reclaimSpace(this::compactGroup);
            long batchNumber = shard.submitBatch();
            while (modelByBatch.size() <= batchNumber) {
                modelByBatch.add(List.of(model));
            }
            if (random.nextBoolean()) {
                log.writeCommit();
                log.syncCommit(_ -> durableBatch = (int) shard.pollDurableBatch());
                assertThat(readGroups()).isEqualTo(List.of(model));
            }
        }
    }

    private void changeGroup(int groupId) {
        Group group = model[groupId];
        byte[] bytes = new byte[random.nextInt(random.nextInt(30) == 0 ? 30_000 : 900)];
        random.nextBytes(bytes);
        int randomEntryCount = random.nextInt(group.entries().size() + 1);
        switch (random.nextInt(30)) {
            case 0 -> {
                shard.putState(groupId, bytes);
                model[groupId] =
                        new Group(Arrays.hashCode(bytes), group.baseIndex(), group.baseTerm(), group.entries());
            }
            case 1 -> {
                int index = random.nextInt(20);
                long baseTerm = index == 0 ? 0 : term;
                shard.resetLog(groupId, index, baseTerm);
                model[groupId] = new Group(group.stateHash(), index, baseTerm, List.of());
            }
            case 2 -> compactGroup(groupId, group.baseIndex() + randomEntryCount);
            case 3, 4 -> {
                term++;
                appendEntry(groupId, randomEntryCount, bytes);
            }
            default -> appendEntry(groupId, group.entries().size(), bytes);
        }
    }

    private void appendEntry(int groupId, int keptEntryCount, byte[] payload) {
        Group group = model[groupId];
        shard.appendEntry(groupId, group.baseIndex() + keptEntryCount + 1, term, 0, payload);
        var entries = new ArrayList<>(group.entries().subList(0, keptEntryCount));
        entries.add(new Entry(term, Arrays.hashCode(payload)));
        model[groupId] = new Group(group.stateHash(), group.baseIndex(), group.baseTerm(), entries);
    }

    private void compactGroup(int groupId, long index) {
        Group group = model[groupId];
        int removedCount = (int) (index - group.baseIndex());
        if (removedCount > 0 && random.nextBoolean()) {
            long baseTerm = group.entries().get(removedCount - 1).term();
            shard.compactLog(groupId, index, baseTerm);
            var entries = group.entries().stream().skip(removedCount).toList();
            model[groupId] = new Group(group.stateHash(), index, baseTerm, entries);
        }
    }

    private List<Group> readGroups() {
        return IntStream.range(0, GROUP_COUNT).mapToObj(this::readGroup).toList();
    }

    private Group readGroup(int groupId) {
        long baseIndex = shard.getFirstIndex(groupId) - 1;
        List<Entry> entries = LongStream.rangeClosed(baseIndex + 1, shard.getLastIndex(groupId))
                .mapToObj(index -> shard.readEntry(groupId, index))
                .map(entry -> new Entry(entry.term(), Arrays.hashCode(entry.payload())))
                .toList();
        return new Group(
                Arrays.hashCode(shard.getState(groupId)), baseIndex, shard.getTerm(groupId, baseIndex), entries);
    }
}

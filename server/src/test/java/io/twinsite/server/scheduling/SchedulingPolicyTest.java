package io.twinsite.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SchedulingPolicyTest {
    private static final int MAX_NICE = 19;
    private static final KernelThread CALLING_THREAD = new KernelThread(0);
    private static final KernelThread PROCESS =
            new KernelThread(ProcessHandle.current().pid());

    private final SchedulingPolicy policy = new SchedulingPolicy(2, /* pinsShards= */ true);
    private final SchedulingPolicy unpinnedPolicy = new SchedulingPolicy(2, /* pinsShards= */ false);

    @ParameterizedTest
    @CsvSource({
        "rocksdb:low, 10, 19",
        "engine-flush-1, 10, 19",
        "ForkJoinPool-1-worker-1, 0, 10",
        "http-5-1, 0, 10",
        "GC Thread#1, 0, 5",
        "engine-prefetch-1, 0, 5",
        "shard-0-3, 0, 5",
        "wal-0, 0, 0",
        "C2 CompilerThread9, 0, 5"
    })
    void lowersPriorityByThreadName(String threadName, int unpinnedIncrement, int pinnedIncrement) throws Exception {
        int processNice = PROCESS.readNice();

        assertThat(callAfterApplyingTwice(unpinnedPolicy, threadName, CALLING_THREAD::readNice))
                .isEqualTo(Math.min(MAX_NICE, processNice + unpinnedIncrement));
        assertThat(callAfterApplyingTwice(policy, threadName, CALLING_THREAD::readNice))
                .isEqualTo(Math.min(MAX_NICE, processNice + pinnedIncrement));
    }

    @Test
    void findsThreadsOfProcess() throws Exception {
        int nice = callInThread("engine-flush-1", () -> {
            unpinnedPolicy.applyToAllThreads();
            return CALLING_THREAD.readNice();
        });

        assertThat(nice).isEqualTo(Math.min(MAX_NICE, PROCESS.readNice() + 10));
    }

    @Test
    void keepsPriorityOfProcess() throws Exception {
        int processNice = PROCESS.readNice();

        policy.applyToThreads(List.of(PROCESS));

        assertThat(PROCESS.readNice()).isEqualTo(processNice);
    }

    @ParameterizedTest
    @CsvSource({
        "shard-0-3, 111010, 10010",
        "shard-1-4, 111010, 101000",
        "GC Thread#3, 111010, 101000",
        "wal-0, 111010, 111010",
        "shard-1-4, 100, 100"
    })
    void givesShardsDisjointCpusIfThereAreEnough(String threadName, String processMask, String expectedMask) {
        assertThat(policy.selectCpus(threadName, parseMask(processMask))).isEqualTo(parseMask(expectedMask));
    }

    @Test
    void restrictsShardThreadToItsCpus() throws Exception {
        assertThat(callAfterApplyingTwice(policy, "shard-1-4", CALLING_THREAD::readAffinity))
                .isEqualTo(policy.selectCpus("shard-1-4", CALLING_THREAD.readAffinity()));
    }

    @Test
    void keepsAffinityWithoutPinning() throws Exception {

        assertThat(callAfterApplyingTwice(unpinnedPolicy, "shard-1-4", CALLING_THREAD::readAffinity))
                .isEqualTo(CALLING_THREAD.readAffinity());
    }

    private static <T> T callAfterApplyingTwice(SchedulingPolicy policy, String threadName, Callable<T> query)
            throws Exception {
        return callInThread(threadName, () -> {
            // The other threads of this JVM could not regain their priority.
            Path task = Path.of("/proc/thread-self").toRealPath();
            var threads =
                    List.of(new KernelThread(Long.parseLong(task.getFileName().toString())));
            policy.applyToThreads(threads);
            policy.applyToThreads(threads);
            return query.call();
        });
    }

    private static <T> T callInThread(String threadName, Callable<T> function) throws Exception {
        var result = new FutureTask<>(function);
        Thread.ofPlatform().name(threadName).start(result);
        return result.get();
    }

    private static BitSet parseMask(String binaryDigits) {
        return BitSet.valueOf(new long[] {Long.parseLong(binaryDigits, 2)});
    }
}

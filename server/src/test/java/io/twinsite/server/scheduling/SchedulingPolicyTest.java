package io.twinsite.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SchedulingPolicyTest {
    private static final int MAX_NICE = 19;
    private static final KernelThread CALLING_THREAD = new KernelThread(0);

    private final SchedulingPolicy policy = new SchedulingPolicy(2, /* pinsShards= */ true);

    @ParameterizedTest
    @CsvSource({
        "rocksdb:low, 10",
        "engine-flush-1, 10",
        "engine-prefetch-1, 0",
        "shard-0-3, 0",
        "wal-0, 0",
        "C2 CompilerThread0, 0"
    })
    void lowersOnlyBackgroundThreads(String threadName, int niceIncrement) throws Exception {
        assertThat(callAfterApplyingTwice(policy, threadName, CALLING_THREAD::readNice))
                .isEqualTo(Math.min(MAX_NICE, CALLING_THREAD.readNice() + niceIncrement));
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
        var unpinnedPolicy = new SchedulingPolicy(2, /* pinsShards= */ false);

        assertThat(callAfterApplyingTwice(unpinnedPolicy, "shard-1-4", CALLING_THREAD::readAffinity))
                .isEqualTo(CALLING_THREAD.readAffinity());
    }

    private static <T> T callAfterApplyingTwice(SchedulingPolicy policy, String threadName, Callable<T> query)
            throws Exception {
        var result = new FutureTask<>(() -> {
            policy.applyToAllThreads();
            policy.applyToAllThreads();
            return query.call();
        });
        Thread.ofPlatform().name(threadName).start(result);
        return result.get();
    }

    private static BitSet parseMask(String binaryDigits) {
        return BitSet.valueOf(new long[] {Long.parseLong(binaryDigits, 2)});
    }
}

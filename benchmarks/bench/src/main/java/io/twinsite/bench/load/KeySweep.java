package io.twinsite.bench.load;

import io.twinsite.tools.ToolException;
import java.util.PrimitiveIterator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies an action to a sequence of keys with bounded concurrency. Its getters may be called from any thread. */
final class KeySweep {
    private static final int MAX_ATTEMPT_COUNT = 6;

    private final Worker worker;
    private final PrimitiveIterator.OfInt keyIndexes;
    private final WorkerPool.KeyAction action;
    private final AtomicInteger activeCount = new AtomicInteger();
    private volatile int lastKeyIndex;
    private volatile @Nullable String failedKey;

    KeySweep(Worker worker, IntStream keyIndexes, WorkerPool.KeyAction action) {
        this.worker = worker;
        this.keyIndexes = keyIndexes.iterator();
        this.action = action;
    }

    void start(int concurrency) {
        activeCount.set(concurrency);
        for (int index = 0; index < concurrency; index++) {
            startNextKey();
        }
    }

    boolean isFinished() {
        return activeCount.get() == 0;
    }

    int getLastKeyIndex() {
        return lastKeyIndex;
    }

    void requireSuccess(String label) {
        if (failedKey != null) {
            throw new ToolException("%s failed: key=%s, attempt_count=%d; see `twinsite status`"
                    .formatted(label, failedKey, MAX_ATTEMPT_COUNT));
        }
    }

    private void startNextKey() {
        if (failedKey == null && keyIndexes.hasNext()) {
            int keyIndex = keyIndexes.nextInt();
            lastKeyIndex = keyIndex;
            attemptAction(keyIndex, 1);
        } else {
            activeCount.decrementAndGet();
        }
    }

    private void attemptAction(int keyIndex, int attemptCount) {
        action.startAction(worker, keyIndex, isSuccessful -> {
            if (isSuccessful) {
                startNextKey();
            } else if (attemptCount < MAX_ATTEMPT_COUNT) {
                attemptAction(keyIndex, attemptCount + 1);
            } else {
                failedKey = worker.getKeys().formatKey(keyIndex);
                startNextKey();
            }
        });
    }
}

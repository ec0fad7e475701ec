package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DurabilityQueueTest {
    private final SimulatedLogStore store = new SimulatedLogStore();
    private final DurabilityQueue queue = new DurabilityQueue(store, () -> 0);
    private final List<String> executedActions = new ArrayList<>();

    @Test
    void runsEachActionOnceTheWritesBeforeItAreDurable() {
        addAction("before any write");
        addWrite();
        addAction("before batch 1 is submitted");
        queue.submitWrites(0);
        addAction("after batch 1 is submitted");
        addWrite();
        addAction("batch 2");
        queue.submitWrites(0);
        addWrite();
        addAction("batch 3");
        assertExecuted("before any write");

        queue.onBatchDurable(1);
        assertExecuted("before batch 1 is submitted", "after batch 1 is submitted");
        queue.onBatchDurable(2);
        assertExecuted("batch 2");
        queue.submitWrites(0);
        queue.onBatchDurable(3);
        assertExecuted("batch 3");
    }

    @Test
    void delaysActionThatFollowsWriteOfAnotherAction() {
        addWrite();
        queue.runWhenDurable(() -> {
            addWrite();
            addAction("nested");
        });
        addAction("batch 1");
        queue.submitWrites(0);

        queue.onBatchDurable(1);
        assertExecuted("batch 1");
        queue.submitWrites(0);
        queue.onBatchDurable(2);
        assertExecuted("nested");
    }

    /** Raises the next batch number by one. */
    private void addWrite() {
        store.putState(0, new byte[0]);
        queue.recordWrite();
    }

    private void addAction(String name) {
        queue.runWhenDurable(() -> executedActions.add(name));
    }

    private void assertExecuted(String... expectedNames) {
        assertThat(executedActions).containsExactly(expectedNames);
        executedActions.clear();
    }
}

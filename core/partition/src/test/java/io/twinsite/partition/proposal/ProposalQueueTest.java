package io.twinsite.partition.proposal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.ReadIndexCallback;
import io.twinsite.raft.ReplicatedLog;
import io.twinsite.scheduler.ShardScheduler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProposalQueueTest implements ReplicatedLog {
    private static final int FRAGMENT_BYTES = 100;
    private static final int FRAGMENT_COUNT = 20;

    private final ShardScheduler scheduler = new ShardScheduler(() -> 0);
    private final ProposalQueue queue = new ProposalQueue(this, scheduler, FRAGMENT_BYTES);
    private int proposalCount;
    private boolean isTransferring;

    @ParameterizedTest
    @CsvSource({"0, 1", "10, 1", "30, 3", "600, 8"})
    void overlapsMoreFragmentsAsTurnsGrow(int turnMillis, int expectedCount) {
        for (int turn = 0; turn < 100; turn++) {
            scheduler.recordTurn(TimeUnit.MILLISECONDS.toNanos(turnMillis));
        }

        addEntry(FRAGMENT_COUNT * FRAGMENT_BYTES);
        assertThat(proposalCount).isEqualTo(expectedCount);
        queue.onFragmentCommitted();

        assertThat(proposalCount).isEqualTo(expectedCount + 1);
    }

    @Test
    void overlapsFragmentsOnlyDuringHandover() {
        addEntry(FRAGMENT_COUNT * FRAGMENT_BYTES);
        isTransferring = true;
        queue.onFragmentCommitted();
        assertThat(proposalCount).isEqualTo(9);

        isTransferring = false;
        for (int count = 0; count < 8; count++) {
            queue.onFragmentCommitted();
        }

        assertThat(proposalCount).isEqualTo(10);
    }

    @Test
    void proposesSmallEntryWithLastFragmentOfItsPredecessor() {
        addEntry(2 * FRAGMENT_BYTES);
        addEntry(1);
        assertThat(proposalCount).isEqualTo(1);

        queue.onFragmentCommitted();

        assertThat(proposalCount).isEqualTo(3);
    }

    @Override
    public long propose(byte[] buffer, int length) {
        return ++proposalCount;
    }

    @Override
    public void requestReadIndex(ReadIndexCallback callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isTransferringLeadership() {
        return isTransferring;
    }

    private void addEntry(int length) {
        queue.addEntry(queue.allocateEntry(length), length);
    }
}

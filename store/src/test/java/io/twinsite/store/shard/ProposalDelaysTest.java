package io.twinsite.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.store.api.Condition;
import io.twinsite.store.api.ErrorCode;
import io.twinsite.store.testing.Requests;
import io.twinsite.store.testing.TestSite;
import io.twinsite.store.testing.TestStream;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProposalDelaysTest {
    private static final Key REPLICATED_KEY = Key.of("pallet-7");
    private static final Key LOCAL_KEY = Key.of("pallet-8");
    private static final Duration DELAY = Duration.ofNanos(ProposalDelays.DELAY_NANOS);

    private final TestSite east = new TestSite(Site.EAST);
    private final TestSite busyWest = new TestSite(Site.WEST, TestSite.SETTINGS.withBusyEffectsPerSecond(0));

    @Test
    void commitsReplicatedWriteAfterDelay() {
        replicateWrite(busyWest, "body");

        runTurnAfter(DELAY.minusNanos(1));
        assertThat(getCheckpoint(busyWest)).isZero();
        runTurnAfter(Duration.ofNanos(1));
        assertThat(getCheckpoint(busyWest)).isEqualTo(1);
    }

    @Test
    void commitsReplicatedWriteInEntryOfNextLocalWrite() {
        replicateWrite(busyWest, "body");
        int entryCount = busyWest.getLog().getEntryCount();

        busyWest.putDocument(LOCAL_KEY, "local");

        assertThat(getCheckpoint(busyWest)).isEqualTo(1);
        runTurnAfter(DELAY);
        assertThat(busyWest.getLog().getEntryCount()).isEqualTo(entryCount + 1);
    }

    @Test
    void commitsReplicatedWriteBeforeFailureThatDependsOnIt() {
        long staleCas = busyWest.putDocument(REPLICATED_KEY, "older").cas();
        east.advanceClocks(Duration.ofSeconds(1));
        replicateWrite(busyWest, "newer");

        var reply = busyWest.executeRequest(Requests.createDelete(REPLICATED_KEY, Condition.ofCas(staleCas)));

        assertThat(reply.getErrorCode()).isEqualTo(ErrorCode.CAS_MISMATCH);
        assertThat(busyWest.getBody(REPLICATED_KEY)).isEqualTo("newer");
    }

    @Test
    void resolvesDelayedWriteAgainAfterFailover() {
        replicateWrite(busyWest, "body");

        busyWest.failOver(0);
        new TestStream(east, busyWest).deliverAll();
        runTurnAfter(DELAY);

        assertThat(busyWest.getBody(REPLICATED_KEY)).isEqualTo("body");
    }

    @Test
    void delaysNoLargeEntry() {
        replicateWrite(busyWest, "x".repeat(8 << 10));

        assertThat(getCheckpoint(busyWest)).isEqualTo(1);
    }

    @Test
    void delaysEntriesOnlyAfterWindowAtBusyRate() {
        var delays = new ProposalDelays(400);
        long windowNanos = Duration.ofMillis(250).toNanos();
        delays.runDueActions(0);

        delays.countEffects(100);
        delays.runDueActions(windowNanos);
        assertThat(delays.allowsDelay(1)).isTrue();

        delays.countEffects(99);
        delays.runDueActions(2 * windowNanos);
        assertThat(delays.allowsDelay(1)).isFalse();
    }

    private void replicateWrite(TestSite target, String body) {
        east.putDocument(REPLICATED_KEY, body);
        new TestStream(east, target).deliverAll();
    }

    private void runTurnAfter(Duration duration) {
        busyWest.advanceClocks(duration);
        busyWest.runUntilIdle();
    }

    private static long getCheckpoint(TestSite site) {
        return site.getPartition().getInboundStream().getCommittedCheckpoint();
    }
}

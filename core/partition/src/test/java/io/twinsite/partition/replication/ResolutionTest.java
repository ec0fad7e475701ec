package io.twinsite.partition.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationView;
import io.twinsite.model.Resolution;
import io.twinsite.model.Site;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Verdict;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResolutionTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final Duration RETENTION = Duration.ofSeconds(10);
    private static final StoreSettings SETTINGS = TestSite.SETTINGS.withRetentions(RETENTION, null);

    private final TestSite east = new TestSite(Site.EAST, SETTINGS);
    private final TestSite west = new TestSite(Site.WEST, SETTINGS);

    @Test
    void breaksTimestampTieBySiteAndLogsLoserWhereRejected() {
        var eastVersion = east.putDocument(KEY, "east").version();
        var westVersion = west.deleteDocument(KEY).version();

        TestStream.exchangeMutations(east, west);

        assertThat(eastVersion.timestamp()).isEqualTo(westVersion.timestamp());
        assertThat(east.getMetadata(KEY).version()).isEqualTo(westVersion);
        assertThat(east.getMetadata(KEY).vector())
                .isEqualTo(west.getMetadata(KEY).vector());
        assertThat(east.getStatus().conflictsWon()).isEqualTo(1);
        assertThat(east.listConflicts()).isEmpty();
        assertThat(west.getQueries().findVerdict(KEY, eastVersion, 1)).isEqualTo(Verdict.LOST);
    }

    @Test
    void failsSwapIfLocalWriteIsAppliedAfterRead() {
        east.putDocument(KEY, "older");
        var stream = new TestStream(east, west);
        stream.readNext();
        west.submitRequest(Requests.createPut(KEY, "newer"));

        assertThat(stream.commitDecision()).isFalse();
        stream.deliverAll();

        assertThat(west.getBody(KEY)).isEqualTo("newer");
        assertThat(west.listConflicts()).hasSize(1);
    }

    @Test
    void looksUpKeyOnceWhileOnlyOtherDocumentsChange() {
        MutationView write = prefetchWriteToSharedDocument();
        var inbound = west.getPartition().getInboundStream();
        var prefetched = write.getTargetLookup().findMetadata(inbound);
        long changeNumber = write.getTargetLookup().getChangeNumber();

        west.submitRequest(Requests.createPut(Key.of("other"), "unrelated"));

        assertThat(inbound.readMetadata(write)).isSameAs(prefetched);
        assertThat(write.getTargetLookup().getChangeNumber()).isEqualTo(changeNumber);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsWriteThatFollowedPrefetch(boolean isCommitted) {
        MutationView write = prefetchWriteToSharedDocument();

        west.submitRequest(Requests.createPut(KEY, "newer"));
        if (isCommitted) {
            west.runUntilIdle();
        }
        var metadata = west.getPartition().getInboundStream().readMetadata(write);

        west.runUntilIdle();
        assertThat(metadata.version()).isEqualTo(west.getMetadata(KEY).version());
    }

    @Test
    void failsSwapIfLockIsGrantedAfterRead() {
        west.putDocument(KEY, "west");
        east.putDocument(KEY, "east");
        var stream = new TestStream(west, east);
        stream.readNext();

        east.lockDocument(KEY);

        assertThat(stream.commitDecision()).isFalse();
    }

    @Test
    void resolvesFutureTimestampWithoutAdvancingClock() {
        var otherKey = Key.of("other");
        east.stepWallClocks(Duration.ofMinutes(30));
        var futureVersion = east.putDocument(KEY, "future").version();

        TestStream.exchangeMutations(east, west);

        assertThat(west.putDocument(KEY, "causally later").version()).isGreaterThan(futureVersion);
        assertThat(west.putDocument(otherKey, "unrelated").version().timestamp())
                .isLessThanOrEqualTo(west.getContext().getWallNanos() + 1);
        assertThat(west.getContext().getCounters().getCount(StoreCounter.FUTURE_TIMESTAMPS))
                .isEqualTo(1);
    }

    @Test
    void purgesTombstoneOnlyAfterPeerReceivedIt() {
        var deleted = east.deleteDocument(KEY);
        runBothSites(RETENTION.multipliedBy(5));
        assertThat(east.getStatus().tombstoneCount()).isEqualTo(1);

        purgeTombstones();

        assertThat(List.of(east, west))
                .extracting(site -> site.getStatus().tombstoneCount())
                .containsOnly(0L);
        assertThat(west.getQueries().findVerdict(KEY, deleted.version(), 1)).isEqualTo(Verdict.APPLIED);
    }

    @Test
    void doesNotPurgeTombstoneThatQueuedWriteMustStillBeComparedWith() {
        east.deleteDocument(KEY);
        var delete = east.getPartition().getOutboundStream().readMutations(1, 1).getFirst();
        TestStream.exchangeMutations(east, west);
        west.advanceClocks(RETENTION.multipliedBy(2));
        west.getContext().tick();

        west.getPartition()
                .getInboundStream()
                .deferMutation(
                        new Mutation(2, delete.kind(), KEY, delete.version(), delete.vector(), Content.EMPTY, 0));
        west.runUntilIdle();

        assertThat(west.getContext().getCounters().getCount(StoreCounter.TOMBSTONES_PURGED))
                .isZero();
        assertThat(west.getContext().getCounters().getCount(StoreCounter.DUPLICATES))
                .isEqualTo(1);
    }

    @Test
    void doesNotResurrectPurgedDocumentOnReplay() {
        east.putDocument(KEY, "old");
        var mutation =
                east.getPartition().getOutboundStream().readMutations(1, 1).getFirst();
        east.deleteDocument(KEY);
        purgeTombstones();

        west.getPartition().getInboundStream().compareAndSwap(MutationView.of(mutation), 0, Resolution.APPLIED);
        west.getPartition().getInboundStream().deferMutation(mutation);
        west.runUntilIdle();

        assertThat(west.executeRequest(new Request.Get(KEY, true)).getErrorCode())
                .isEqualTo(ErrorCode.NOT_FOUND);
    }

    @Test
    void trimsAcknowledgedMutationsWithNextEntryOrAfterDelay() {
        east.putDocument(KEY, "first");
        TestStream.exchangeMutations(east, west);
        east.putDocument(KEY, "second");
        assertThat(east.getStatus().trimmedSequence()).isEqualTo(1);

        TestStream.exchangeMutations(east, west);
        east.runFor(Duration.ofSeconds(2));

        assertThat(east.getFollowerQueries().getStatus().trimmedSequence()).isEqualTo(2);
        assertThat(east.getPartition().getOutboundStream().getBacklogBytes()).isZero();
    }

    private void purgeTombstones() {
        TestStream.exchangeMutations(east, west);
        runBothSites(RETENTION.multipliedBy(2));
        TestStream.exchangeMutations(east, west);
    }

    private MutationView prefetchWriteToSharedDocument() {
        east.putDocument(KEY, "first");
        TestStream.exchangeMutations(east, west);
        east.putDocument(KEY, "second");
        var write = MutationView.of(
                east.getPartition().getOutboundStream().readMutations(2, 1).getFirst());
        var inbound = west.getPartition().getInboundStream();
        assertThat(inbound.prefetchMetadata(List.of(write), () -> {})).isZero();
        assertThat(write.getTargetLookup().findMetadata(inbound)).isNotNull();
        return write;
    }

    private void runBothSites(Duration duration) {
        east.runFor(duration);
        west.runFor(duration);
    }
}

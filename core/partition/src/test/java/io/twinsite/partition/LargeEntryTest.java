package io.twinsite.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Site;
import io.twinsite.partition.state.EntryFragments;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import org.junit.jupiter.api.Test;

class LargeEntryTest {
    private static final int FRAGMENT_BYTES = 96 << 10;
    private static final int FRAGMENT_COUNT = 4;
    private static final String LARGE_BODY = "0123456789".repeat(30_000);
    private static final Key KEY = Key.of("manifest");

    private final TestSite site = new TestSite(Site.EAST, TestSite.SETTINGS.withEntryFragmentBytes(FRAGMENT_BYTES));

    @Test
    void proposesOneFragmentPerCommitAndLaterWritesAfterTheLast() {
        var largeWrite = startLargeWrite(0);
        int firstIndex = site.getLog().getEntryCount();
        var smallWrite = site.submitRequest(Requests.createPut(KEY, "small"));
        site.getContext().flush();

        for (int committedCount = 0; committedCount < FRAGMENT_COUNT - 1; committedCount++) {
            assertThat(site.getLog().getEntryCount()).isEqualTo(firstIndex + committedCount);
            site.commitEntries(1);
        }
        assertThat(site.getStatus().documentCount()).isZero();
        site.runUntilIdle();

        assertThat(smallWrite.getWritten().cas())
                .isGreaterThan(largeWrite.getWritten().cas());
        assertBodyOfBothReplicas("small");
    }

    @Test
    void completesEntryWhoseLastFragmentSurvivesFailover() {
        startLargeWrite(FRAGMENT_COUNT - 1);

        site.failOver(1);

        assertBodyOfBothReplicas(LARGE_BODY);
    }

    @Test
    void discardsIncompleteEntryAndReleasesItsLogAfterFailover() {
        startLargeWrite(2);

        site.failOver(1);
        site.runUntilIdle();

        assertThat(site.getPartition().getAppliedIndex())
                .isEqualTo(site.getLog().getEntryCount());
        assertThat(site.getStatus().documentCount()).isZero();
        site.putDocument(KEY, LARGE_BODY);
        assertBodyOfBothReplicas(LARGE_BODY);
    }

    @Test
    void replaysAllFragmentsAfterFlushBetweenThem() {
        startLargeWrite(1);
        site.getLog().propose(new byte[0]);
        site.commitEntries(2);

        site.flushEngines();
        site.runUntilIdle();
        site.restartReplicas();

        assertBodyOfBothReplicas(LARGE_BODY);
    }

    @Test
    void replaysAllFragmentsAfterSnapshotBetweenThem() {
        startLargeWrite(2);

        site.rebuildFollower();
        site.runUntilIdle();

        assertBodyOfBothReplicas(LARGE_BODY);
    }

    @Test
    void refusesFragmentWhosePredecessorIsMissing() {
        byte[] fragment = EntryFragments.encodeFragment(new byte[10], 5, 5);

        assertThatThrownBy(() -> new EntryFragments().assembleEntry(fragment))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("offset=5, expectedOffset=0");
    }

    private Reply startLargeWrite(int committedFragmentCount) {
        site.runUntilIdle();
        var reply = site.submitRequest(Requests.createPut(KEY, LARGE_BODY));
        site.getContext().flush();
        for (int index = 0; index < committedFragmentCount; index++) {
            site.commitEntries(1);
        }
        return reply;
    }

    private void assertBodyOfBothReplicas(String expectedBody) {
        assertThat(site.getBody(KEY)).isEqualTo(expectedBody);
        site.failOver(0);
        assertThat(site.getBody(KEY)).isEqualTo(expectedBody);
    }
}

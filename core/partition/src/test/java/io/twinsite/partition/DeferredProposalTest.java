package io.twinsite.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.scheduler.RoundSchedule;
import io.twinsite.scheduler.ShardScheduler;
import io.twinsite.scheduler.WorkClass;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeferredProposalTest {
    private static final Key KEY = Key.of("pallet-7");

    private final TestSite site = new TestSite(Site.EAST);
    private final ShardScheduler scheduler = site.getContext().getScheduler();
    private int initialEntryCount;

    @BeforeEach
    void makeShardBusy() {
        site.putDocument(KEY, "{}");
        scheduler.getQueue(WorkClass.INBOUND_STREAM).consumeItems(100);
        scheduler.tick();
        runTurn();
        initialEntryCount = site.getLog().getEntryCount();
    }

    @Test
    void proposesImportsOfSeveralTurnsAsOneEntryWhenDeferredWorkIsDue() {
        submitImport();
        runTurn();
        Reply lastImport = submitImport();
        runTurn();
        assertThat(site.getLog().getEntryCount()).isEqualTo(initialEntryCount);

        site.advanceClocks(Duration.ofNanos(RoundSchedule.MIN_DEFERRAL_NANOS));
        scheduler.tick();
        runTurn();

        assertThat(lastImport.getWritten().imported()).isTrue();
        assertThat(site.getLog().getEntryCount()).isEqualTo(initialEntryCount + 1);
    }

    @Test
    void proposesDeferredImportWithNextWrite() {
        Reply deferredImport = submitImport();
        runTurn();

        Reply write = site.submitRequest(Requests.createPut(KEY, "{\"dock\":2}"));
        runTurn();

        assertThat(write.getWritten().cas())
                .isGreaterThan(deferredImport.getWritten().cas());
        assertThat(site.getLog().getEntryCount()).isEqualTo(initialEntryCount + 1);
    }

    @Test
    void proposesDeferredImportAtOnceWhenFailureDependsOnIt() {
        long staleCas = site.getMetadata(KEY).cas();
        submitImport();
        runTurn();

        Reply write = site.submitRequest(Requests.createPut(KEY, "{}", Condition.ofCas(staleCas)));
        runTurn();

        assertThat(write.getFailure().message()).contains(Long.toString(staleCas));
    }

    @Test
    void requestsRoundForEntryThatIsOpenedAfterRoundsProposals() {
        site.getContext().flush();
        site.submitRequest(Requests.createPut(KEY, "{}"));
        scheduler.getRounds().endTurn(0);

        site.getContext().requestRoundForLateEntries();

        assertThat(scheduler.getRounds().getNextRoundNanos()).isNotEqualTo(RoundSchedule.NEVER);
    }

    private Reply submitImport() {
        return site.submitRequest(Requests.createImport(KEY, null, Condition.EXISTS));
    }

    private void runTurn() {
        site.runUntilIdle();
        scheduler.getRounds().endTurn(0);
    }
}

package io.twinsite.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ConflictFilter;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Runs random requests, replication steps and faults at two sites, then checks the promises. */
class ConvergenceTest {
    private static final int STEP_COUNT = 1500;
    private static final int KEY_COUNT = 3;
    private static final StoreSettings SETTINGS =
            TestSite.SETTINGS.withRetentions(Duration.ofMillis(200), null).withMemoryBudgets(1 << 20, 1 << 16);

    @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
    void keepsPromisesUnderRandomOperationsAndFaults(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var east = new TestSite(Site.EAST, SETTINGS);
        var west = new TestSite(Site.WEST, SETTINGS);
        var drivers = List.of(new SiteDriver(east, west, random), new SiteDriver(west, east, random));

        for (int step = 0; step < STEP_COUNT; step++) {
            drivers.get(random.nextInt(2)).runStep("write-" + step);
        }
        for (int round = 0; round < 4; round++) {
            drivers.forEach(driver -> driver.site.runFor(Duration.ofSeconds(3)));
            drivers.forEach(driver -> driver.history.recordCommittedChanges());
            TestStream.exchangeMutations(east, west);
        }

        drivers.forEach(SiteDriver::checkSite);
        drivers.getFirst().history.checkVerdicts(drivers.getLast().history);
        drivers.getLast().history.checkVerdicts(drivers.getFirst().history);
        assertThat(listReplicatedState(east)).isEqualTo(listReplicatedState(west));
    }

    private static List<?> listReplicatedState(TestSite site) {
        return listDocuments(site.getQueries()).stream()
                .map(document -> List.of(
                        document.key(),
                        document.content(),
                        document.metadata().version(),
                        document.metadata().vector(),
                        document.metadata().deleted()))
                .toList();
    }

    private static List<Document> listDocuments(PartitionQueries queries) {
        return queries.scanDocuments(0, KEY_COUNT).documents();
    }

    private static final class SiteDriver {
        final TestSite site;
        final SiteHistory history;
        private final TestStream inboundStream;
        private final RandomGenerator random;
        private final Map<Key, List<Reply>> lockReplies = new HashMap<>();

        SiteDriver(TestSite site, TestSite peer, RandomGenerator random) {
            this.site = site;
            this.history = new SiteHistory(site);
            this.inboundStream = new TestStream(peer, site);
            this.random = random;
        }

        void runStep(String body) {
            switch (random.nextInt(16)) {
                case 0, 1, 2, 3 -> submitRequest(Key.of("key-" + random.nextInt(KEY_COUNT)), body);
                case 4, 5, 6, 7 -> {
                    inboundStream.commitDecision();
                    inboundStream.readNext();
                }
                case 8, 9 -> site.getContext().flush();
                case 10, 11 -> site.commitEntries(random.nextInt(1, 4));
                case 12 -> site.confirmReads();
                case 13 -> inboundStream.releaseMutations();
                case 14 -> {
                    site.advanceClocks(Duration.ofMillis(random.nextInt(500)));
                    site.getContext().tick();
                }
                default -> injectFault();
            }
            history.recordCommittedChanges();
        }

        void checkSite() {
            history.recordCommittedChanges();
            history.checkReplies();
            var documents = listDocuments(site.getQueries());
            var status = site.getStatus();
            assertThat(listDocuments(site.getFollowerQueries())).isEqualTo(documents);
            assertThat(site.getFollowerQueries().getStatus()).isEqualTo(status);
            assertThat(TestSite.listConflicts(site.getFollowerQueries(), ConflictFilter.ALL, 7))
                    .isEqualTo(site.listConflicts());
            assertThat(documents).hasSize((int) (status.documentCount() + status.tombstoneCount()));
            assertThat(List.of(
                            status.lockCount(),
                            status.deferredCount(),
                            site.getContext().getResourceLimits().getPendingBytes()))
                    .containsOnly(0L);
        }

        private void submitRequest(Key key, String body) {
            var request = switch (random.nextInt(12)) {
                case 0, 1, 2 -> Requests.createPut(key, body);
                case 3 -> Requests.createPut(key, body, random.nextBoolean() ? Condition.ABSENT : Condition.EXISTS);
                case 4, 5 -> Requests.createDelete(key, Condition.NONE);
                case 6 -> Requests.createImport(key, null, Condition.EXISTS);
                case 7, 8 -> new Request.Lock(key, random.nextInt(1, 2000));
                case 9, 10 -> Requests.createPut(key, body, Condition.ofCas(findLastToken(key)));
                default -> new Request.Unlock(key, findLastToken(key));
            };
            var reply = history.submitRequest(request);
            if (request instanceof Request.Lock) {
                lockReplies.computeIfAbsent(key, unused -> new ArrayList<>()).add(reply);
            }
        }

        private long findLastToken(Key key) {
            for (var reply : lockReplies.getOrDefault(key, List.of()).reversed()) {
                if (reply.getResponse() instanceof Response.LockGranted granted) {
                    return granted.token();
                }
            }
            return Condition.LOCK_SENTINEL;
        }

        private void injectFault() {
            switch (random.nextInt(8)) {
                case 0, 1 -> site.failOver(random.nextInt(3));
                case 2 -> site.restartReplicas();
                case 3 -> site.rebuildFollower();
                case 4, 5 -> site.stepWallClocks(Duration.ofMillis(random.nextInt(-8000, 8000)));
                default -> site.flushEngines();
            }
        }
    }
}

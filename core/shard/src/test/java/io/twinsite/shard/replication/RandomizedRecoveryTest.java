package io.twinsite.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.ConflictRecord.BodyState;
import io.twinsite.model.Key;
import io.twinsite.model.StreamOffer;
import io.twinsite.model.Version;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.api.Verdict;
import io.twinsite.replicator.api.ReplicatorSettings;
import io.twinsite.shard.replication.PartitionHost.AcknowledgedWrite;
import io.twinsite.shard.replication.PartitionHost.Backup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs rules 9 and 10 under random schedules. Set {@code twinsite.seedCount} for a longer run, and {@code twinsite.firstSeed} to skip seeds. */
class RandomizedRecoveryTest {
    private static final int STEP_COUNT = 600;
    private static final int FORK_STEP_COUNT = 30;
    private static final int KEY_COUNT = 12;

    /** The conflict records that were the only copy of their loser when a restore erased them. */
    private final List<ConflictRecord> erasedConflicts = new ArrayList<>();

    private PartitionPair pair;
    private DocumentAudit audit;
    private int writeCount;

    static IntStream listSeeds() {
        return IntStream.range(
                Integer.getInteger("twinsite.firstSeed", 0), Integer.getInteger("twinsite.seedCount", 150));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void givesEveryWriteItsVerdictAndNeverMergesWithoutDisaster(int seed) {
        createPair(seed);

        runSchedule(_ -> {});

        for (PartitionHost host : List.of(pair.east, pair.west)) {
            PartitionQueries peerQueries =
                    (host == pair.east ? pair.west : pair.east).getPartition().getQueries();
            assertThat(host.getStreamId()).isEqualTo(StreamOffer.INITIAL_STREAM_ID);
            assertThat(host.survivingWrites)
                    .noneMatch(write -> peerQueries.findVerdict(write.key(), write.version(), 0) == Verdict.PENDING);
            assertThat(host.listConflicts())
                    .noneMatch(conflict ->
                            conflict.bodyState() == BodyState.DISCARDED && pair.storeSettings.backlogBudgetBytes() > 0);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    // The first five each found a defect that the first seeds do not. The rest erase a record, or record a successor.
    @ValueSource(ints = {4816, 7068, 7204, 8319, 10055, 882, 12436, 12912})
    void convergesAfterRestoresAndRebuilds(int seed) {
        createPair(seed);
        boolean affectsBothSites = pair.random.nextBoolean();
        var eastBackups = new ArrayList<>(List.of(PartitionHost.createEmptyBackup()));
        var westBackups = new ArrayList<>(eastBackups);

        runSchedule(host -> {
            if (host == pair.east || affectsBothSites) {
                injectDisaster(host, host == pair.east ? eastBackups : westBackups);
            }
        });
    }

    /**
     * Restores that no site can detect fork the history, and later ones return to an abandoned fork. Few writes keep the
     * forks' sequences close, so that positions alone do not distinguish them.
     */
    @ParameterizedTest
    @MethodSource("listSeeds")
    // These need a renewed branch, and a branch whose first offer the target has lost.
    @ValueSource(ints = {870, 971, 907})
    void convergesAfterRestoresOfAbandonedForks(int seed) {
        runForkSchedule(seed, FORK_STEP_COUNT, /* upgradeStep= */ -1);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    // In the first three, one scan raises a vector that the other has yet to read. The rest need a replay and a
    // successor.
    @ValueSource(ints = {151, 1966, 2114, 10928, 18320})
    void recordsVersionsThatAnotherForkHasReplaced(int seed) {
        runForkSchedule(seed, /* keyCount= */ 2, /* upgradeStep= */ -1);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    // These need a replay, a suspected fork at the side that counts as intact, and a second restore of one copy.
    @ValueSource(ints = {423, 1440, 5440, 6708})
    void convergesAfterRestoresOfForksThatPrecedeUpgrade(int seed) {
        runForkSchedule(seed, FORK_STEP_COUNT, /* upgradeStep= */ FORK_STEP_COUNT / 2);
    }

    /** At {@code upgradeStep}, the disks and all backups so far become those of release 0.3.0. */
    private void runForkSchedule(int seed, int keyCount, int upgradeStep) {
        createPair(seed);
        List<PartitionHost> hosts = List.of(pair.east, pair.west);
        // Otherwise the time that a restore lost delays the purges.
        hosts.forEach(host -> host.isSiteTimeConfirmed = true);
        var backups = new ArrayList<>(List.of(createBackups()));

        for (int step = 0; step < FORK_STEP_COUNT; step++) {
            if (step == upgradeStep) {
                backups.replaceAll(backup -> Map.of(
                        pair.east, UntrackedBackups.convertBackup(backup.get(pair.east)),
                        pair.west, UntrackedBackups.convertBackup(backup.get(pair.west))));
                hosts.forEach(host -> host.restoreBackup(UntrackedBackups.convertBackup(host.createBackup())));
                verifyConvergence();
            }
            // In half of the runs only east writes, so west's stream shows no fork.
            PartitionHost writer = seed % 4 < 2 || pair.random.nextBoolean() ? pair.east : pair.west;
            PartitionHost host = hosts.get(pair.random.nextInt(hosts.size()));
            PartitionHost peer = host == pair.east ? pair.west : pair.east;
            Map<PartitionHost, Backup> backup = backups.get(pair.random.nextInt(backups.size()));
            String key = "pallet-" + step % keyCount;
            switch (pair.random.nextInt(16)) {
                case 0, 1 -> audit.writeDocument(writer, key, "scan-" + writeCount++);
                case 2 -> purgeTombstone(writer, "purged-" + step);
                case 3, 4, 5 -> backups.add(createBackups());
                case 6 -> {
                    pair.setLinkStalled(true);
                    audit.writeDocument(writer, key, "unshipped-" + writeCount++);
                    pair.advanceTime(Duration.ofMillis(200));
                    backups.add(createBackups());
                    restoreBackup(writer, backup.get(writer));
                }
                case 7, 8 -> hosts.forEach(each -> restoreBackup(each, backup.get(each)));
                case 9 -> {
                    erasedConflicts.addAll(peer.listConflicts());
                    peer.wipeDisks();
                    restoreBackup(host, backup.get(host));
                }
                case 10 -> restoreBackup(host, backup.get(host));
                case 11 ->
                    host.readDocuments().keySet().stream().limit(1).forEach(imported -> submitImport(host, imported));
                default -> host.failOver();
            }
            audit.verifyNoDocumentIsLost(this::verifyConvergence);
        }
    }

    private Map<PartitionHost, Backup> createBackups() {
        return Map.of(pair.east, createBackup(pair.east), pair.west, createBackup(pair.west));
    }

    // The record of a write that a merge has already dropped may be at the other site, so the copy need not restore it.
    private Backup createBackup(PartitionHost host) {
        Backup backup = host.createBackup();
        var documents = host.readDocuments();
        return new Backup(
                backup.engine(),
                backup.writes().stream()
                        .filter(write -> isCurrentOrReplaced(
                                write, documents.get(write.key().toString())))
                        .toList());
    }

    private void purgeTombstone(PartitionHost host, String key) {
        host.writeDocument(key, "scan-" + writeCount++);
        host.writeDocument(key, null);
        pair.advanceTime(Duration.ofSeconds(5));
    }

    private static void submitImport(PartitionHost host, String key) {
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("_import", "1")), null);
        host.submitRequest(new Request.Write(Key.of(key), edit, Condition.EXISTS));
    }

    private void createPair(int seed) {
        pair = new PartitionPair(
                seed,
                seed % 3 == 0 ? PartitionPair.STORE_SETTINGS.withBacklogBudget(0) : PartitionPair.STORE_SETTINGS,
                seed % 2 == 0 ? PartitionPair.ALWAYS_ELIDING : ReplicatorSettings.DEFAULTS);
        audit = new DocumentAudit(pair);
    }

    private void runSchedule(Consumer<PartitionHost> disaster) {
        for (int step = 0; step < STEP_COUNT; step++) {
            PartitionHost host = pair.random.nextBoolean() ? pair.east : pair.west;
            // Low keys are hot and conflict; high keys are cold, so their tombstones get purged.
            String key = "pallet-" + pair.random.nextInt(1 + pair.random.nextInt(KEY_COUNT));
            switch (pair.random.nextInt(30)) {
                case 0 -> disaster.accept(host);
                case 1 -> host.failOver();
                case 2, 3 -> host.linkStalled = pair.random.nextInt(4) == 0;
                case 4 ->
                    host.clockOffsetNanos =
                            Duration.ofMillis(pair.random.nextInt(-4000, 4000)).toNanos();
                case 5, 6, 7 -> host.lockDocument(key, Duration.ofMillis(pair.random.nextInt(1, 3000)));
                case 8, 9, 10, 11, 12, 13 -> host.writeDocument(key, null);
                case 14 -> verifyOccasionally();
                default -> host.writeDocument(key, "scan-" + writeCount++);
            }
            pair.advanceTime(Duration.ofMillis(pair.random.nextInt(4) == 0 ? pair.random.nextInt(400) : 0));
        }
        verifyConvergence();
    }

    private void injectDisaster(PartitionHost host, List<Backup> backups) {
        switch (pair.random.nextInt(8)) {
            case 0 -> host.startRebuild();
            case 1 -> host.forceRecovery();
            case 2, 3 -> restoreBackup(host, backups.getLast());
            case 4 -> restoreBackup(host, backups.get(pair.random.nextInt(backups.size())));
            default -> backups.add(host.createBackup());
        }
    }

    private void restoreBackup(PartitionHost host, Backup backup) {
        erasedConflicts.addAll(host.listConflicts());
        host.restoreBackup(backup);
        // A loser that a site still holds, or holds again, needs a new record before a merge may drop it.
        erasedConflicts.removeIf(conflict -> isLoserStored(pair.east, conflict) || isLoserStored(pair.west, conflict));
    }

    private static boolean isLoserStored(PartitionHost host, ConflictRecord conflict) {
        var document = host.readDocuments().get(conflict.key().toString());
        return document != null && document.version().equals(conflict.loserVersion());
    }

    // Later writes would repair a divergence, so it has to be looked for during the schedule too.
    private void verifyOccasionally() {
        if (pair.random.nextInt(3) == 0) {
            verifyConvergence();
        }
    }

    private void verifyConvergence() {
        pair.waitUntilConverged();
        var documents = pair.east.readDocuments();
        for (PartitionHost host : List.of(pair.east, pair.west)) {
            assertThat(host.getStatus().documentCount() + host.getStatus().tombstoneCount())
                    .isEqualTo(documents.size());
            assertThat(host.survivingWrites)
                    .allMatch(write ->
                            isCurrentOrReplaced(write, documents.get(write.key().toString()))
                                    || isRecordedAsLostToPurge(host, write));
            assertThat(host.listConflicts())
                    .hasSize((int) host.getStatus().conflictCount())
                    .allSatisfy(this::verifyConflict);
        }
    }

    private boolean isCurrentOrReplaced(AcknowledgedWrite write, PartitionHost.ReplicatedState document) {
        return (document != null && !write.version().isNewerThan(document.version()))
                || pair.allWrites.stream()
                        .anyMatch(other -> other.body() == null
                                && other.key().equals(write.key())
                                && !write.version().isNewerThan(other.version()));
    }

    // Rule 10: the record must hold the write itself, or a successor that has seen it.
    private boolean isRecordedAsLostToPurge(PartitionHost host, AcknowledgedWrite write) {
        return Stream.of(pair.east.listConflicts(), pair.west.listConflicts(), erasedConflicts)
                .flatMap(List::stream)
                .anyMatch(conflict -> conflict.key().equals(write.key())
                        && (hasLoserSeen(conflict, host, write) || audit.isSuccessor(conflict, write))
                        && conflict.reason() == ConflictRecord.Reason.RECOVERY
                        && conflict.winnerVersion().equals(Version.NONE));
    }

    // A vector covers even the forgotten versions of its own site, so those need the site's surviving history.
    private static boolean hasLoserSeen(ConflictRecord conflict, PartitionHost host, AcknowledgedWrite write) {
        Version loser = conflict.loserVersion();
        if (loser.site() != write.version().site()) {
            return conflict.loserVector().coversVersion(write.version());
        }
        return host.survivingWrites.stream()
                .dropWhile(earlier -> !earlier.equals(write))
                .anyMatch(later ->
                        later.key().equals(write.key()) && later.version().equals(loser));
    }

    private void verifyConflict(ConflictRecord conflict) {
        assertThat(conflict.bodyState()).isNotEqualTo(BodyState.PENDING);
        if (conflict.bodyState() == BodyState.PRESENT) {
            String body = conflict.loserDeleted() ? null : PartitionHost.decodeBody(conflict.loserContent());
            assertThat(pair.allWrites.indexOf(new AcknowledgedWrite(conflict.key(), conflict.loserVersion(), body)))
                    .isNotNegative();
        }
    }
}

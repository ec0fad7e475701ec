package io.twinsite.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.management.UnixOperatingSystemMXBean;
import io.twinsite.files.ChecksummedFiles;
import io.twinsite.files.Directories;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.tools.Share;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.load.BulkLoader;
import io.twinsite.tools.load.Exporter;
import io.twinsite.tools.load.LoadResult;
import io.twinsite.tools.load.RecordReader;
import io.twinsite.tools.load.WriteOutcome;
import io.twinsite.tools.scan.SiteScanner;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
    private static final int KEY_COUNT = 100;

    private FakeSite site = new FakeSite(4);
    private boolean isConflictLogReachable = true;
    private String siteName = "east";
    private BackupDirectory directory;

    @BeforeEach
    void writeDocuments(@TempDir Path root) {
        directory = new BackupDirectory(root);
        IntStream.range(0, KEY_COUNT).forEach(index -> site.writeDocument("key-" + index, "0"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 16})
    void restoresEachBackupOfChainIntoAnyPartitionCount(int partitionCount) throws IOException {
        var random = new SplittableRandom(partitionCount);
        var expectedBodiesById = new TreeMap<Integer, Map<String, String>>();
        for (int round = 0; round < 4; round++) {
            expectedBodiesById.put(createBackup().id(), site.getBodies());
            random.ints(50, 0, 2 * KEY_COUNT)
                    .forEach(index -> site.writeDocument(
                            "key-" + index, random.nextBoolean() ? null : Long.toString(random.nextLong())));
        }

        assertThat(inspectBackup(4).requiredIds()).containsExactly(1, 2, 3);
        for (var expected : expectedBodiesById.entrySet()) {
            assertThat(restoreIntoEmptySite(expected.getKey(), partitionCount)).isEqualTo(expected.getValue());
            assertThat(inspectBackup(expected.getKey()).documentCount())
                    .isEqualTo(expected.getValue().size());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void incrementReadsAndStoresOnlyChanges(boolean isReleasedSite) throws IOException {
        site = new FakeSite(1, 1 << 10);
        site.isReleasedSite = isReleasedSite;
        IntStream.range(0, KEY_COUNT).forEach(index -> site.writeDocument("key-" + index, "0"));
        createBackup();
        site.writeDocument("key-1", "1");
        site.writeDocument("key-2", null);
        site.purgeDocument("key-3");
        site.writeDocument("new", "1");
        site.readCount = 0;

        BackupSummary summary = createBackup();

        assertThat(site.readCount).isEqualTo(isReleasedSite ? KEY_COUNT : 2);
        assertThat(List.of(summary.documentCount(), summary.deletedCount())).containsExactly(KEY_COUNT - 1L, 2L);
        assertThat(summary.requiredIds()).containsExactly(1);
        assertThat(summary.sizeBytes()).isLessThan(inspectBackup(1).sizeBytes() / 4);
        assertThat(restoreIntoEmptySite(2, 4)).isEqualTo(site.getBodies());
    }

    @Test
    void incrementCoversMoreDocumentsThanOneRequestNames() throws IOException {
        site = new FakeSite(1, 64);
        IntStream.range(0, 20_000).forEach(index -> site.writeDocument("key-" + index, "0"));
        createBackup();
        IntStream.range(0, 200).forEach(index -> site.writeDocument("key-" + 150 * index, index % 2 == 0 ? null : "1"));

        assertThat(restoreIntoEmptySite(createBackup().id(), 1)).isEqualTo(site.getBodies());
    }

    @Test
    void lastShareFinishesBackup() throws IOException {
        assertThat(createShareOfBackup(1, 3).state()).isEqualTo(BackupSummary.State.UNFINISHED);
        assertThat(createShareOfBackup(0, 2).state()).isEqualTo(BackupSummary.State.UNFINISHED);
        assertThat(createShareOfBackup(0, 3).state()).isEqualTo(BackupSummary.State.UNFINISHED);
        assertThat(createShareOfBackup(2, 3).state())
                .as("after another division")
                .isEqualTo(BackupSummary.State.UNFINISHED);
        site.unavailablePartitions.add(0);
        assertThatThrownBy(() -> createShareOfBackup(0, 3)).hasMessageContaining("partition=0");
        assertThat(createShareOfBackup(1, 3).state())
                .as("after a failed share")
                .isEqualTo(BackupSummary.State.UNFINISHED);
        site.unavailablePartitions.clear();

        assertThat(createShareOfBackup(0, 3).state()).isEqualTo(BackupSummary.State.COMPLETE);
        assertThat(directory.listIds()).containsExactly(1);
        assertThat(restoreIntoEmptySite(1, 4)).isEqualTo(site.getBodies());
    }

    @Test
    void sharedBackupReportsDocumentsThatAnyShareMisses() throws IOException {
        createBackup();
        site.eraseHistory();
        site.acceptsResumedCursors = false;
        createShareOfBackup(0, 2);

        assertThat(createShareOfBackup(1, 2).problems())
                .singleElement()
                .asString()
                .contains("document_count=" + KEY_COUNT);
    }

    @Test
    void sharesOfRestoreAndExportCoverEachDocumentOnce() throws IOException {
        createBackup();
        var target = new FakeSite(8);
        long createdCount = 0;
        var output = new ByteArrayOutputStream();
        for (int index = 0; index < 3; index++) {
            var restorer = new BackupRestorer(directory, null, new SiteScanner(target, 2, new Share(index, 3)), null);
            restorer.planRestore();
            RestoreReport report = restorer.restoreDocuments(target::sendWrite);
            assertThat(report.identicalCount()).isZero();
            createdCount += report.created().count();
            new Exporter(new SiteScanner(site, 2, new Share(index, 3)), output).exportDocuments(null);
        }

        assertThat(createdCount).isEqualTo(KEY_COUNT);
        assertThat(target.getBodies()).isEqualTo(site.getBodies());
        LoadResult result = loadRecords(output.toByteArray(), new FakeSite(4));
        assertThat(List.of(result.loadedCount(), result.skippedCount())).containsExactly((long) KEY_COUNT, 0L);
    }

    @Test
    void omitsDocumentWhoseTombstoneWasPurgedBetweenBackups() throws IOException {
        createBackup();
        site.purgeDocument("key-7");

        assertThat(restoreIntoEmptySite(createBackup().id(), 4)).isEqualTo(site.getBodies());
    }

    @Test
    void copiesEverythingAfterClusterReissuedItsSequences() throws IOException {
        createBackup();
        site.eraseHistory();
        IntStream.range(0, KEY_COUNT).forEach(index -> site.writeDocument("key-" + index, "1"));

        assertThat(restoreIntoEmptySite(createBackup().id(), 4)).isEqualTo(site.getBodies());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resumesOnlyPartitionsWhoseHistoryIsUnchanged(boolean isHistoryUnchanged) throws IOException {
        site.unavailablePartitions.add(2);
        assertThatThrownBy(this::createBackup).hasMessageContaining("partition=2");
        assertThat(inspectBackup(1).state()).isEqualTo(BackupSummary.State.UNFINISHED);
        assertThatThrownBy(() -> restoreIntoEmptySite(null, 4)).hasMessageContaining("no finished backup");
        var finishedPartitions = new HashSet<>(site.scannedPartitions);
        finishedPartitions.remove(2);
        site.unavailablePartitions.clear();
        site.scannedPartitions.clear();
        site.acceptsResumedCursors = isHistoryUnchanged;

        assertThat(createBackup().id()).isEqualTo(1);

        assertThat(finishedPartitions)
                .isNotEmpty()
                .allMatch(partition -> site.scannedPartitions.contains(partition) != isHistoryUnchanged);
        assertThat(restoreIntoEmptySite(null, 4)).isEqualTo(site.getBodies());
    }

    @ParameterizedTest
    @ValueSource(strings = {"partition-3.zst", "manifest"})
    void detectsFlippedBitAndBuildsNoBackupOnIt(String name) throws IOException {
        createBackup();
        byte[] bytes = Files.readAllBytes(directory.getPath(1, name));
        bytes[bytes.length / 2] ^= 1;
        Files.write(directory.getPath(1, name), bytes);

        assertThat(inspectBackup(1).state()).isEqualTo(BackupSummary.State.DAMAGED);
        assertThatThrownBy(() -> createRestorer(null, site, null).planRestore())
                .hasMessageContainingAll("checksum", name);
        assertThat(restoreIntoEmptySite(createBackup().id(), 4)).isEqualTo(site.getBodies());
    }

    @Test
    void reportsIncrementWithoutItsBaseAsDamaged() throws IOException {
        createBackup();
        createBackup();

        Directories.deleteRecursively(directory.getPath(1, ""));

        assertThat(inspectBackup(2).state()).isEqualTo(BackupSummary.State.DAMAGED);
    }

    @Test
    void isIncompleteUntilLostDocumentIsRepairedAndConflictLogIsReachable() throws IOException {
        site.lostKeys.add("key-7");
        assertThat(createBackup().state()).isEqualTo(BackupSummary.State.INCOMPLETE);
        assertThat(createBackup().problems()).singleElement().asString().contains("key-7");

        site.lostKeys.clear();
        assertThat(createBackup().state()).isEqualTo(BackupSummary.State.COMPLETE);
        assertThat(restoreIntoEmptySite(null, 4)).isEqualTo(site.getBodies());

        isConflictLogReachable = false;
        assertThat(createBackup().state()).isEqualTo(BackupSummary.State.INCOMPLETE);
    }

    @Test
    void restoresOnlyWhatPlanAnnounced() throws IOException {
        createBackup();
        Stream.of("key-10", "key-11", "key-20").forEach(key -> site.writeDocument(key, null));
        Stream.of("key-12", "key-13", "key-1000").forEach(key -> site.writeDocument(key, "1"));
        BackupRestorer restorer = createRestorer(null, site, KeyPrefix.of("key-1"));

        RestoreReport plan = restorer.planRestore();
        Stream.of("key-11", "key-14").forEach(key -> site.writeDocument(key, "2"));
        site.writeDocument("key-15", null);
        RestoreReport result = restorer.restoreDocuments(write -> {
            if (write.key().equals(Key.of("key-13"))) {
                site.writeDocument("key-13", "2");
            }
            return site.sendWrite(write);
        });

        assertThat(plan.created().firstKeys()).containsExactly("key-10", "key-11");
        assertThat(plan.replaced().firstKeys()).containsExactly("key-12", "key-13");
        assertThat(List.of(plan.identicalCount(), plan.extraCount())).containsExactly(7L, 1L);
        assertThat(result.skipped().firstKeys()).containsExactly("key-11", "key-13", "key-14", "key-15");
        assertThat(site.getBodies())
                .containsAllEntriesOf(Map.of(
                        "key-10", "0", "key-11", "2", "key-12", "0", "key-13", "2", "key-14", "2", "key-1000", "1"))
                .doesNotContainKeys("key-15", "key-20");
    }

    @Test
    void stopsRestoreAtFailedWrite() throws IOException {
        BackupRestorer restorer = createRestorer(createBackup().id(), new FakeSite(4), null);
        restorer.planRestore();
        var failure = CompletableFuture.completedFuture(new WriteOutcome(WriteOutcome.Status.FAILED, "disk is full"));

        assertThatThrownBy(() -> restorer.restoreDocuments(_ -> failure)).hasMessageContaining("disk is full");
    }

    @Test
    void resumedBackupHoldsWritesThatPrecedeItsLastCommand() throws IOException {
        createBackup();
        for (int revision = 1; revision <= 3; revision++) {
            var interruptedCreator = new BackupCreator(directory, new SiteScanner(site, 1), "east", _ -> {
                throw new ToolException("interrupted");
            });
            assertThatThrownBy(() -> interruptedCreator.createBackup(false)).hasMessage("interrupted");
            site.writeDocument("key-" + revision, null);
            site.writeDocument("key-50", Integer.toString(revision));
            site.writeDocument("new-" + revision, "0");
        }

        BackupSummary summary = createBackup();

        assertThat(restoreIntoEmptySite(2, 4)).isEqualTo(site.getBodies());
        assertThat(summary.deletedCount()).isEqualTo(3);
    }

    @Test
    void backupOfEmptiedSiteIsIncompleteUntilSiteIsRestored() throws IOException {
        createBackup();
        site.eraseHistory();
        site.acceptsResumedCursors = false;
        assertThat(createBackup().state()).isEqualTo(BackupSummary.State.INCOMPLETE);

        IntStream.range(1, KEY_COUNT).forEach(index -> site.writeDocument("key-" + index, "0"));
        BackupSummary partlyRestored = createBackup();
        assertThat(partlyRestored.problems()).singleElement().asString().contains("backup 1", "[key-0]");
        assertThat(partlyRestored.requiredIds()).contains(1);

        site.writeDocument("key-0", null);
        assertThat(createBackup().state()).isEqualTo(BackupSummary.State.COMPLETE);
    }

    @Test
    void neitherRestoresNorMissesDocumentThatHasExpired() throws IOException {
        site.writeContent("key-7", Content.EMPTY.withExpiry(1000));
        createBackup();
        site.writeDocument("key-7", "created again");

        BackupRestorer restorer = createRestorer(1, site, null);
        assertThat(restorer.planRestore().expiredCount()).isOne();
        restorer.restoreDocuments(site::sendWrite);
        assertThat(site.getBodies()).containsEntry("key-7", "created again");

        site.purgeDocument("key-7");
        site.acceptsResumedCursors = false;
        assertThat(createBackup().state()).isEqualTo(BackupSummary.State.COMPLETE);
    }

    @Test
    void requiresBackupsThatAloneHoldConflictRecords() throws IOException {
        assertThat(backUpConflicts(List.of(), "first")).isEmpty();
        assertThat(backUpConflicts(List.of(), "first", "second")).isEmpty();
        assertThat(backUpConflicts(List.of(), "third")).as("after a loss").containsExactly(2);
        assertThat(backUpConflicts(List.of(), "third")).containsExactly(2);
        assertThat(backUpConflicts(List.of())).as("after a second loss").containsExactly(2, 4);
        assertThat(backUpConflicts(List.of(), "first", "second"))
                .as("after a partial restore")
                .containsExactly(4);

        var purge = new ConflictExportLine.PurgedRange("east", "2026-01-01T00:00:00Z", "2026-01-03T00:00:00Z", 2);
        assertThat(backUpConflicts(List.of(purge))).as("after a purge").isEmpty();

        assertThat(backUpConflicts(List.of(purge), "survivor")).isEmpty();
        assertThat(backUpConflicts(List.of()))
                .as("after the loss of a purge's survivor")
                .containsExactly(8);
    }

    @Test
    void requiresBackupOfLostRecordsThatPrecedePurge() throws IOException {
        assertThat(backUpConflicts(List.of(), "lost")).isEmpty();

        var purge = new ConflictExportLine.PurgedRange("east", "2026-01-05T00:00:00Z", "2026-01-06T00:00:00Z", 1);
        assertThat(backUpConflicts(List.of(purge))).containsExactly(1);
    }

    @Test
    void requiresBackupOfRecordsThatBothSitesLost() throws IOException {
        assertThat(backUpConflicts(/* isLogComplete= */ true, List.of(), "lost"))
                .isEmpty();

        site.acceptsResumedCursors = false;
        assertThat(backUpConflicts(/* isLogComplete= */ true, List.of())).containsExactly(1);

        assertThat(backUpConflicts(/* isLogComplete= */ true, List.of(), "new")).containsExactly(1);
        assertThat(backUpConflicts(/* isLogComplete= */ true, List.of(), "new", "lost"))
                .as("after a restore")
                .isEmpty();
    }

    @Test
    void requiresOtherSitesBackupOfRecordsThatBothSitesLost() throws IOException {
        assertThat(backUpConflicts(/* isLogComplete= */ true, List.of())).isEmpty();
        siteName = "west";
        assertThat(backUpConflicts(/* isLogComplete= */ true, List.of(), "lost"))
                .isEmpty();

        siteName = "east";
        assertThat(backUpConflicts(/* isLogComplete= */ true, List.of())).containsExactly(2);
    }

    @Test
    void requiresNoBackupOfPurgedRecordsWithinOneHistory() throws IOException {
        var purge = new ConflictExportLine.PurgedRange("east", "2026-01-01T00:00:00Z", "2026-01-03T00:00:00Z", 1);
        var laterPurge = new ConflictExportLine.PurgedRange("east", purge.since(), "2026-01-04T00:00:00Z", 2);

        assertThat(backUpConflicts(/* isLogComplete= */ true, List.of(purge), "survivor"))
                .isEmpty();
        assertThat(backUpConflicts(/* isLogComplete= */ false, List.of(laterPurge)))
                .as("during an outage")
                .containsExactly(1);
        assertThat(backUpConflicts(/* isLogComplete= */ true, List.of(laterPurge)))
                .isEmpty();
    }

    /** Creates a full backup whose log declares a loss, and returns the backups that it requires. */
    private List<Integer> backUpConflicts(List<ConflictExportLine.PurgedRange> purgedRanges, String... recordIds)
            throws IOException {
        return backUpConflicts(/* isLogComplete= */ false, purgedRanges, recordIds);
    }

    private List<Integer> backUpConflicts(
            boolean isLogComplete, List<ConflictExportLine.PurgedRange> purgedRanges, String... recordIds)
            throws IOException {
        var creator = new BackupCreator(directory, new SiteScanner(site, 1), siteName, writer -> {
            for (String id : recordIds) {
                new PrintWriter(writer).printf("""
                        {"conflict":{"id":"%s","lost_at":"east","detected_at":"2026-01-02T00:00:00Z","loser":{}}}
                        """, id);
            }
            return new ConflictExportLine.Summary(isLogComplete, true, recordIds.length, 0, 0, purgedRanges, List.of());
        });
        return inspectBackup(creator.createBackup(/* isFull= */ true)).requiredIds();
    }

    @Test
    void firstBackupOfOtherSiteIsCompleteAfterPurgedDelete() throws IOException {
        createBackup();
        site.purgeDocument("key-7");
        siteName = "west";

        assertThat(createBackup().state()).isEqualTo(BackupSummary.State.COMPLETE);
    }

    @Test
    void ignoresSubdirectoryWhoseFirstManifestWasNotWritten() throws IOException {
        createBackup();
        Files.createDirectory(directory.getPath(2, ""));
        Files.createFile(directory.getPath(2, ".1.tmp"));

        assertThat(restoreIntoEmptySite(null, 4)).isEqualTo(site.getBodies());
        assertThat(createBackup().id()).isEqualTo(2);
    }

    @Test
    void mergeHoldsNoDescriptorPerFile() throws IOException {
        BackupFile file = directory
                .readManifest(createBackup().id())
                .contents()
                .listDocumentFiles()
                .getFirst();
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long initialCount = system.getOpenFileDescriptorCount();

        try (var reader = new MergingReader(directory, Collections.nCopies(500, file))) {
            assertThat(reader.readEntry()).isNotNull();
            assertThat(system.getOpenFileDescriptorCount()).isLessThan(initialCount + 100);
        }
    }

    @Test
    void refusesNewerFormat() throws IOException {
        ChecksummedFiles.writeText(directory.getPath(1, "manifest"), "{\"format_version\":3,\"id\":{}}");

        assertThatThrownBy(this::createBackup).hasMessageContaining("format_version=3");
        assertThatThrownBy(() -> restoreIntoEmptySite(null, 4)).hasMessageContaining("format_version=3");
    }

    @Test
    void loadRejectsOutputOfKilledOrFailedExport() throws IOException {
        var outputs = new ArrayList<byte[]>();
        var output = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                super.write(bytes, offset, length);
                outputs.add(toByteArray());
            }
        };
        new Exporter(new SiteScanner(site, 2), output).exportDocuments(null);
        byte[] completeOutput = outputs.removeLast();
        output.reset();
        site.lostKeys.add("key-7");

        assertThatThrownBy(() -> new Exporter(new SiteScanner(site, 2), output).exportDocuments(null))
                .hasMessageContaining("key-7");

        var target = new FakeSite(4);
        assertThat(loadRecords(completeOutput, target).error()).isNull();
        assertThat(target.getBodies()).isEqualTo(site.getBodies());
        assertThat(outputs)
                .hasSizeGreaterThan(4)
                .allSatisfy(
                        bytes -> assertThat(loadRecords(bytes, target).error()).isNotNull());
    }

    @Test
    void loadDistinguishesExportOfNoDocumentsFromEmptyInput() throws IOException {
        var output = new ByteArrayOutputStream();
        new Exporter(new SiteScanner(new FakeSite(4), 2), output).exportDocuments(null);

        assertThat(output.toString(UTF_8)).isBlank().doesNotContain("\n");
        assertThat(loadRecords(output.toByteArray(), site).error()).isNull();
        assertThat(loadRecords(new byte[0], site).error()).contains("the input is empty", "--allow-incomplete");
    }

    @Test
    void loadRejectsExportThatIsTruncatedBetweenLines() throws IOException {
        var output = new ByteArrayOutputStream();
        new Exporter(new SiteScanner(site, 2), output).exportDocuments(null);
        String export = output.toString(UTF_8);
        List<String> lines = export.lines().toList();

        for (int lineCount = 1; lineCount < KEY_COUNT; lineCount++) {
            String part = String.join("\n", lines.subList(0, lineCount)) + "\n";
            for (String input : List.of(part, part + export, export + part)) {
                assertThat(loadRecords(input.getBytes(UTF_8), new FakeSite(4)).error())
                        .contains("truncated");
            }
        }
        for (String input : List.of(export + export, "\uFEFF" + String.join("\r\n", lines.reversed()))) {
            assertThat(loadRecords(input.getBytes(UTF_8), new FakeSite(4)).error())
                    .isNull();
        }
    }

    @Test
    void restoresLastBackupThatReadAnyPartition() throws IOException {
        Manifest first = directory.readManifest(createBackup().id());
        Manifest second = directory.readManifest(createBackup().id());
        var json = (ObjectNode) ApiJson.MAPPER.valueToTree(second);
        json.withObjectProperty("contents").putArray("partitions");
        BackupDirectory.writeJson(directory.getPath(second.id(), BackupDirectory.MANIFEST_NAME), json);

        assertThat(inspectBackup(second.id()).state()).isEqualTo(BackupSummary.State.UNFINISHED);
        assertThat(inspectBackup(first.id()).state()).isEqualTo(BackupSummary.State.COMPLETE);
        assertThat(restoreIntoEmptySite(null, 4)).isEqualTo(site.getBodies());
        assertThat(restoreIntoEmptySite(createBackup().id(), 4)).isEqualTo(site.getBodies());
    }

    private BackupSummary createBackup() throws IOException {
        return createShareOfBackup(0, 1);
    }

    private BackupSummary createShareOfBackup(int index, int count) throws IOException {
        var conflicts = new ConflictExportLine.Summary(false, isConflictLogReachable, 0, 0, 0, List.of(), List.of());
        return inspectBackup(new BackupCreator(
                        directory, new SiteScanner(site, 1, new Share(index, count)), siteName, _ -> conflicts)
                .createBackup(false));
    }

    private BackupSummary inspectBackup(int id) {
        return BackupSummary.inspectBackup(directory, id, /* verifiesChecksums= */ true);
    }

    private BackupRestorer createRestorer(Integer id, FakeSite target, KeyPrefix keyPrefix) throws IOException {
        return new BackupRestorer(directory, id, new SiteScanner(target, 2), keyPrefix);
    }

    private Map<String, String> restoreIntoEmptySite(Integer id, int partitionCount) throws IOException {
        var target = new FakeSite(partitionCount, site.positionCount);
        BackupRestorer restorer = createRestorer(id, target, null);
        RestoreReport plan = restorer.planRestore();
        assertThat(restorer.restoreDocuments(target::sendWrite).created().count())
                .isEqualTo(plan.created().count());
        return target.getBodies();
    }

    private static LoadResult loadRecords(byte[] input, FakeSite target) throws IOException {
        return new BulkLoader(target::sendWrite, false)
                .loadRecords(new RecordReader(new ByteArrayInputStream(input), null), _ -> {});
    }
}

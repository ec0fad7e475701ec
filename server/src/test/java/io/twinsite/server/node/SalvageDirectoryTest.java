package io.twinsite.server.node;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.SalvagedItem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SalvageDirectoryTest {
    private static final int WINNER_BYTES = 100_000;

    @Test
    void storesRepeatedWinnerOncePerBatch(@TempDir Path path) throws Exception {
        WinnerContent first = createWinner(1);
        WinnerContent second = createWinner(2);
        List<SalvagedItem> batch = Stream.of(
                        WinnerContent.UNAVAILABLE,
                        first,
                        first,
                        WinnerContent.DELETED,
                        first,
                        second,
                        WinnerContent.UNAVAILABLE,
                        second)
                .map(SalvageDirectoryTest::createItem)
                .toList();
        var directory = new SalvageDirectory(path);
        var file = directory.createFile(0);

        file.appendItems(batch);
        file.appendItems(batch);
        file.completeFile(0).get();

        PendingSalvageFile pendingFile = directory.listPendingFiles().getFirst();
        assertThat(readItems(pendingFile))
                .isEqualTo(Stream.concat(batch.stream(), batch.stream()).toList());
        assertThat(Files.size(pendingFile.path())).isLessThan(5 * WINNER_BYTES);
    }

    @Test
    void readsIntactFileWhereverItsMembersEnd(@TempDir Path path) throws Exception {
        var directory = new SalvageDirectory(path);
        // These sizes put a member's end at each offset around the end of the read buffer.
        for (int bodyBytes = 7900; bodyBytes < 8200; bodyBytes++) {
            byte[] body = new byte[bodyBytes];
            new Random(1).nextBytes(body);
            var file = directory.createFile(0);
            file.appendItems(List.of(createItem(WinnerContent.of(Content.ofRaw(0, body)))));
            if (bodyBytes % 3 > 0) {
                file.appendItems(List.of(createItem(WinnerContent.DELETED)));
            }
            file.completeFile(0).get();
        }

        directory.listPendingFiles().forEach(directory::verifyFile);

        assertThat(directory.listPendingFiles()).hasSize(300);
        assertThat(directory.listUnreadableFiles()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, WINNER_BYTES / 2})
    void reportsDamageInLaterBatch(int offsetInBatch, @TempDir Path path) throws Exception {
        var directory = new SalvageDirectory(path);
        PendingSalvageFile file = createDamagedFile(path, 1, offsetInBatch);

        directory.verifyFile(file);

        assertThat(directory.listUnreadableFiles()).containsExactly(file);
        file.deleteFile();
        assertThat(directory.listUnreadableFiles()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 10", "0, 50000", "1, -1", "1, -8", "1, 0", "1, 50000"})
    void readsIntactBatchBesideDamagedOne(int batchIndex, int offsetInBatch, @TempDir Path path) throws Exception {
        PendingSalvageFile file = createDamagedFile(path, batchIndex, offsetInBatch);

        assertThat(file.readLayout().isDamaged()).isTrue();
        assertThat(readItems(file)).as("items of the intact batch").containsExactly(createItem(createWinner(1)));
    }

    @Test
    void readsBatchBetweenDamagedAndTruncatedOne(@TempDir Path path) throws Exception {
        PendingSalvageFile file = createFile(path, createWinner(1), createWinner(2), createWinner(3));
        byte[] bytes = Files.readAllBytes(file.path());
        Arrays.fill(bytes, 0, WINNER_BYTES / 2, (byte) 0);
        Files.write(file.path(), Arrays.copyOf(bytes, bytes.length - 1));

        assertThat(readItems(file)).containsExactly(createItem(createWinner(2)));
    }

    @Test
    void readsNoItemFromBodyInDamagedBatch(@TempDir Path path) throws Exception {
        byte[] innerBytes = Files.readAllBytes(
                createFile(path.resolve("inner"), WinnerContent.DELETED).path());
        byte[] body = createWinner(1).content().body();
        System.arraycopy(innerBytes, 0, body, WINNER_BYTES / 2, innerBytes.length);
        PendingSalvageFile file = createFile(path, WinnerContent.of(Content.ofRaw(0, body)), createWinner(2));
        byte[] bytes = Files.readAllBytes(file.path());
        assertThat(new String(bytes, ISO_8859_1)).contains(new String(innerBytes, ISO_8859_1));
        bytes[0] ^= 1;
        Files.write(file.path(), bytes);

        assertThat(readItems(file)).containsExactly(createItem(createWinner(2)));
    }

    @Test
    void reportsNoLossOfReinsertedFile(@TempDir Path path) throws Exception {
        PendingSalvageFile file = createFile(path, createWinner(1));
        new SalvageDirectory(path).recordReinsertion(file);
        file.deleteFile();

        var directory = new SalvageDirectory(path);

        assertThat(directory.confirmFiles(List.of(file.getName()))).isEmpty();
        assertThat(directory.countFiles()).isZero();
    }

    @Test
    @Timeout(60)
    void reportsLossOfOneFileBesideAnother(@TempDir Path path) throws Exception {
        String keptName = createFile(path, createWinner(1)).getName();
        List<String> announcedNames = List.of(keptName, "lost.pending");
        var directory = new SalvageDirectory(path);

        assertThat(directory.confirmFiles(announcedNames)).isEqualTo(announcedNames);
        while (!directory.confirmFiles(announcedNames).equals(List.of(keptName))) {
            Thread.sleep(1);
        }

        assertThat(directory.listLossReports()).containsExactly("pending-files-missing.ndjson.gz");
    }

    private static List<SalvagedItem> readItems(PendingSalvageFile file) {
        var items = new ArrayList<SalvagedItem>();
        assertThat(file.visitItems(file.readLayout(), items::add)).isTrue();
        return items;
    }

    /** Writes one batch for each of {@code winners}. */
    private static PendingSalvageFile createFile(Path path, WinnerContent... winners) throws Exception {
        var directory = new SalvageDirectory(path);
        var file = directory.createFile(0);
        Stream.of(winners).forEach(winner -> file.appendItems(List.of(createItem(winner))));
        file.completeFile(0).get();
        return directory.listPendingFiles().getFirst();
    }

    /** Writes two equal batches, and flips a bit in one. */
    private static PendingSalvageFile createDamagedFile(Path path, int batchIndex, int offsetInBatch) throws Exception {
        PendingSalvageFile pendingFile = createFile(path, createWinner(1), createWinner(1));
        byte[] bytes = Files.readAllBytes(pendingFile.path());
        bytes[batchIndex * bytes.length / 2 + offsetInBatch] ^= 1;
        Files.write(pendingFile.path(), bytes);
        return pendingFile;
    }

    private static WinnerContent createWinner(long seed) {
        byte[] body = new byte[WINNER_BYTES];
        new Random(seed).nextBytes(body);
        return WinnerContent.of(Content.ofRaw(0, body));
    }

    private static SalvagedItem createItem(WinnerContent winner) {
        var loserVersion = new Version(1, WEST);
        var winnerVersion = new Version(2, EAST);
        return new SalvagedItem.Conflict(new ConflictRecord(
                Key.of("pallet"),
                EAST,
                1,
                loserVersion,
                VersionVector.EMPTY.withVersion(loserVersion),
                false,
                ConflictRecord.BodyState.PRESENT,
                Content.ofRaw(0, new byte[] {1}),
                ConflictRecord.Reason.OTHER_SITE,
                winnerVersion,
                VersionVector.EMPTY.withVersion(winnerVersion),
                winner));
    }
}

package io.twinsite.server.node;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.testing.ExpectedFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
        var items = new ArrayList<SalvagedItem>();
        assertThat(pendingFile.visitItems(items::add)).isTrue();
        assertThat(items)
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
        PendingSalvageFile file = createDamagedFile(directory, 1, offsetInBatch);

        directory.verifyFile(file);

        assertThat(directory.listUnreadableFiles()).containsExactly(file);
        file.deleteFile();
        assertThat(directory.listUnreadableFiles()).isEmpty();
    }

    @Test
    @ExpectedFailure(messagePattern = "(?s).*items of the intact batch.*")
    void readsIntactBatchAfterDamagedOne(@TempDir Path path) throws Exception {
        PendingSalvageFile file = createDamagedFile(new SalvageDirectory(path), 0, WINNER_BYTES / 2);
        var items = new ArrayList<SalvagedItem>();

        var _ = catchThrowable(() -> file.visitItems(items::add));

        assertThat(items.contains(createItem(createWinner(1))))
                .as("items of the intact batch")
                .isTrue();
    }

    /** Writes two equal batches, and flips a bit in one. */
    private static PendingSalvageFile createDamagedFile(SalvageDirectory directory, int batchIndex, int offsetInBatch)
            throws Exception {
        var file = directory.createFile(0);
        file.appendItems(List.of(createItem(createWinner(1))));
        file.appendItems(List.of(createItem(createWinner(1))));
        file.completeFile(0).get();
        PendingSalvageFile pendingFile = directory.listPendingFiles().getFirst();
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

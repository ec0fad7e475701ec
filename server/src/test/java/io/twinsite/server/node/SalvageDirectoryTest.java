package io.twinsite.server.node;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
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
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

package io.twinsite.server.node;

import io.twinsite.files.Directories;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.SalvagedItem;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One discarded replica's items, each after its length, in gzip members. A negated length marks a conflict record that omits its winner's content, which equals the last one in the file. */
public record PendingSalvageFile(Path path) {
    static final String SUFFIX = ".pending";

    record StoredItem(SalvagedItem item, boolean isWinnerOmitted) {
        Stream<byte[]> encodeItem() {
            byte[] bytes = item.encode();
            int signedLength = isWinnerOmitted ? -bytes.length : bytes.length;
            return Stream.of(
                    ByteBuffer.allocate(Integer.BYTES).putInt(signedLength).array(), bytes);
        }
    }

    /** Tracks the last winner's content while a batch is written or a file is read. */
    static final class WinnerDeduplicator {
        private WinnerContent lastWinner = WinnerContent.UNAVAILABLE;

        StoredItem omitRepeatedWinner(SalvagedItem item) {
            if (item instanceof SalvagedItem.Conflict(var conflict, var _, var _)
                    && lastWinner.state() == WinnerContent.State.PRESENT
                    && conflict.winnerContent().equals(lastWinner)) {
                return new StoredItem(replaceWinner(item, WinnerContent.UNAVAILABLE), true);
            }
            recordWinner(item);
            return new StoredItem(item, false);
        }

        SalvagedItem restoreWinner(StoredItem stored) {
            recordWinner(stored.item());
            return stored.isWinnerOmitted() ? replaceWinner(stored.item(), lastWinner) : stored.item();
        }

        private void recordWinner(SalvagedItem item) {
            if (item instanceof SalvagedItem.Conflict(var conflict, var _, var _)
                    && conflict.winnerContent().state() == WinnerContent.State.PRESENT) {
                lastWinner = conflict.winnerContent();
            }
        }

        private static SalvagedItem replaceWinner(SalvagedItem item, WinnerContent winner) {
            var original = (SalvagedItem.Conflict) item;
            var conflict = original.conflict();
            return new SalvagedItem.Conflict(
                    conflict.withContents(conflict.bodyState(), conflict.loserContent(), winner),
                    original.sequence(),
                    original.lineage());
        }
    }

    /** Visits items until {@code visitor} returns false. Returns true, with every checksum verified, if it never did. */
    public boolean visitItems(Predicate<SalvagedItem> visitor) {
        var winners = new WinnerDeduplicator();
        try (var file = Files.newByteChannel(path);
                var input = new BufferedInputStream(new StrictGzipInputStream(file))) {
            for (byte[] length = input.readNBytes(Integer.BYTES);
                    length.length > 0;
                    length = input.readNBytes(Integer.BYTES)) {
                int signedLength = ByteBuffer.wrap(length).getInt();
                var item = SalvagedItem.decode(input.readNBytes(Math.abs(signedLength)));
                if (!visitor.test(winners.restoreWinner(new StoredItem(item, signedLength < 0)))) {
                    return false;
                }
            }
            return true;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** A damaged item can fail to decode before its checksum is reached. */
    boolean isReadable() {
        try {
            return visitItems(_ -> true);
        } catch (RuntimeException _) {
            return false;
        }
    }

    public void deleteFile() throws IOException {
        Files.delete(path);
        Directories.syncDirectory(path.resolveSibling("."));
    }
}

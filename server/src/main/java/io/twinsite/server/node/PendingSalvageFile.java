package io.twinsite.server.node;

import io.twinsite.files.Directories;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.SalvagedItem;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One discarded replica's items, each after its length, in gzip members. A negated length marks a conflict record that omits its winner's content, which equals the last one in its member. */
public record PendingSalvageFile(Path path) {
    static final String SUFFIX = ".pending";

    /** {@code intactOffsets} are the starts of the intact members; {@code isDamaged} means that other bytes exist, or none at all. */
    public record Layout(List<Long> intactOffsets, boolean isDamaged) {}

    record StoredItem(SalvagedItem item, boolean isWinnerOmitted) {
        Stream<byte[]> encodeItem() {
            byte[] bytes = item.encode();
            int signedLength = isWinnerOmitted ? -bytes.length : bytes.length;
            return Stream.of(
                    ByteBuffer.allocate(Integer.BYTES).putInt(signedLength).array(), bytes);
        }
    }

    /** Tracks the last winner's content while a batch is written or read. */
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

    String getName() {
        return String.valueOf(path.getFileName());
    }

    /** Verifies every member's checksum. */
    public Layout readLayout() {
        try (var file = new GzipMemberFile(path)) {
            return file.readLayout();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Visits the items of the intact members in {@code layout} until {@code visitor} returns false. Returns true if it never did. */
    public boolean visitItems(Layout layout, Predicate<SalvagedItem> visitor) {
        try (var file = new GzipMemberFile(path)) {
            for (long offset : layout.intactOffsets()) {
                if (!file.visitMember(offset, content -> visitBatch(content, visitor))) {
                    return false;
                }
            }
            return true;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static boolean visitBatch(InputStream input, Predicate<SalvagedItem> visitor) throws IOException {
        var winners = new WinnerDeduplicator();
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
    }

    boolean isReadable() {
        try {
            Layout layout = readLayout();
            return !layout.isDamaged() && visitItems(layout, _ -> true);
        } catch (RuntimeException _) {
            return false;
        }
    }

    public void deleteFile() throws IOException {
        Files.delete(path);
        Directories.syncDirectory(path.resolveSibling("."));
    }
}

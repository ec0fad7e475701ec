package io.twinsite.server.node;

import io.twinsite.files.Directories;
import io.twinsite.partition.api.SalvagedItem;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** One discarded replica's items, each after its length, in gzip members. */
public record PendingSalvageFile(Path path) {
    static final String SUFFIX = ".pending";

    static Stream<byte[]> encodeItem(SalvagedItem item) {
        byte[] bytes = item.encode();
        return Stream.of(ByteBuffer.allocate(Integer.BYTES).putInt(bytes.length).array(), bytes);
    }

    /** Visits items until {@code visitor} returns false. Returns true, with every checksum verified, if it never did. */
    public boolean visitItems(Predicate<SalvagedItem> visitor) {
        try (var file = Files.newInputStream(path);
                var input = new BufferedInputStream(new GZIPInputStream(new BufferedInputStream(file)))) {
            for (byte[] length = input.readNBytes(Integer.BYTES);
                    length.length > 0;
                    length = input.readNBytes(Integer.BYTES)) {
                if (!visitor.test(SalvagedItem.decode(
                        input.readNBytes(ByteBuffer.wrap(length).getInt())))) {
                    return false;
                }
            }
            return true;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public void deleteFile() throws IOException {
        Files.delete(path);
        Directories.syncDirectory(path.resolveSibling("."));
    }
}

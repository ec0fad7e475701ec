package io.twinsite.tools.backup;

import io.twinsite.files.Directories;
import io.twinsite.tools.ToolException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * One {@code backup create}'s locks on a directory, which other machines may hold for other partitions. They are byte ranges
 * of one file: byte 0 guards the manifests, and each later one a partition.
 */
final class WriterLock implements Closeable {
    private final FileChannel channel;

    /** Creates {@code root}, and throws if another process writes one of {@code partitions}. */
    WriterLock(Path root, List<Integer> partitions) throws IOException {
        Directories.createDirectories(root.toAbsolutePath());
        this.channel = FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        for (int partition : partitions) {
            if (channel.tryLock(1L + partition, 1, /* shared= */ false) == null) {
                channel.close();
                throw new ToolException("another `backup create` is running: directory=" + root);
            }
        }
    }

    /** Waits until no other process selects or finishes a backup. */
    FileLock lockManifests() throws IOException {
        return channel.lock(0, 1, /* shared= */ false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

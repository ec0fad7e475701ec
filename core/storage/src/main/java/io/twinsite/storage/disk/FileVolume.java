package io.twinsite.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.twinsite.storage.NativeFunction;
import io.twinsite.storage.StorageException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Preallocates space in {@code reserveFile}, whose content is never read. */
public record FileVolume(Path reserveFile) implements Volume {
    private static final NativeFunction FALLOCATE =
            new NativeFunction("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

    /** Gives the file its blocks again, if they fit. A sparse copy keeps its length, which would count as free space. */
    public static FileVolume openReserve(Path reserveFile) {
        var volume = new FileVolume(reserveFile);
        long sizeBytes = volume.getPreallocatedBytes();
        if (sizeBytes > 0 && sizeBytes < volume.getUsableBytes()) {
            volume.resizePreallocation(sizeBytes);
        }
        return volume;
    }

    /** Leaves {@code file} shorter than {@code sizeBytes} if the space is lacking. */
    static void allocateBlocks(Path file, long sizeBytes) {
        FileDescriptors.useDescriptor(
                file, FileDescriptors.O_RDWR, descriptor -> FALLOCATE.call(descriptor, 0L, sizeBytes));
    }

    @Override
    public long getUsableBytes() {
        return reserveFile.resolveSibling(".").toFile().getUsableSpace();
    }

    @Override
    public long getPreallocatedBytes() {
        return reserveFile.toFile().length();
    }

    @Override
    public void resizePreallocation(long sizeBytes) {
        try (var channel = FileChannel.open(reserveFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            if (sizeBytes < channel.size() || sizeBytes == 0) {
                // A file system may reuse the blocks only once the truncation is durable.
                channel.truncate(sizeBytes).force(true);
            } else {
                allocateBlocks(reserveFile, sizeBytes);
            }
        } catch (IOException exception) {
            if (!DiskFull.isCauseOf(exception)) {
                throw new StorageException(
                        "cannot resize the reserve: file=%s, sizeBytes=%d".formatted(reserveFile, sizeBytes),
                        exception);
            }
        }
    }
}

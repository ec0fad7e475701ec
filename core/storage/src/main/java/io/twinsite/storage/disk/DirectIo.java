package io.twinsite.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Opens files so that their reads and writes bypass the page cache. These must be aligned to {@link Disk#BLOCK_BYTES}. */
public final class DirectIo {
    /** Other file systems refuse O_DIRECT, ignore it, or need a larger alignment. */
    private static final Set<String> FILE_SYSTEMS = Set.of("ext4", "xfs");

    private DirectIo() {}

    /** Returns {@code options}, and O_DIRECT if the file system of the existing {@code directory} supports it. */
    public static Set<OpenOption> addOptionIfSupported(Path directory, OpenOption... options) throws IOException {
        FileStore fileStore = Files.getFileStore(directory);
        var allOptions = new HashSet<>(List.of(options));
        if (FILE_SYSTEMS.contains(fileStore.type()) && fileStore.getBlockSize() <= Disk.BLOCK_BYTES) {
            allOptions.add(loadDirectOption());
        }
        return Set.copyOf(allOptions);
    }

    /** Returns an aligned buffer. For a heap buffer the JDK uses a temporary one, and JDK 25 can leak that on each call. */
    public static ByteBuffer allocateBuffer(int sizeBytes) {
        return ByteBuffer.allocateDirect(sizeBytes + Disk.BLOCK_BYTES)
                .alignedSlice(Disk.BLOCK_BYTES)
                .slice(0, sizeBytes);
    }

    // The JDK exports this option, but javac reports any reference to it with a warning that cannot be suppressed.
    private static OpenOption loadDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("the Java runtime lacks the jdk.unsupported module", exception);
        }
    }
}

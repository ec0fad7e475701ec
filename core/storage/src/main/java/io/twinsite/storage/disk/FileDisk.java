package io.twinsite.storage.disk;

import io.twinsite.files.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;

/** A directory of the file system. */
public final class FileDisk implements Disk {
    private static final int WRITE_BUFFER_BYTES = 1 << 20;

    private final Path directory;
    private final Set<OpenOption> directOptions;

    /** Opens the existing {@code directory}. */
    public FileDisk(Path directory) throws IOException {
        this.directory = directory;
        this.directOptions =
                DirectIo.addOptionIfSupported(directory, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    @Override
    public void syncDirectory() throws IOException {
        Directories.syncDirectory(directory);
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (var paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        Path path = directory.resolve(name);
        return new ChannelFile(
                path,
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                FileChannel.open(path, directOptions));
    }

    @Override
    public void renameFile(String oldName, String newName) throws IOException {
        Files.move(directory.resolve(oldName), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.delete(directory.resolve(name));
    }

    @Override
    public ByteBuffer allocateWriteBuffer() {
        return DirectIo.allocateBuffer(WRITE_BUFFER_BYTES);
    }
}

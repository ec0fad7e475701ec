package io.twinsite.storage.segment;

import io.twinsite.files.Directories;
import io.twinsite.storage.StorageException;
import io.twinsite.storage.disk.DirectIo;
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

/** Keeps segment files in a directory of the file system. */
public final class SegmentDirectory implements SegmentDisk {
    private final Path directory;
    private final Set<OpenOption> uncachedReadOptions;

    /** Creates {@code directory} if it is absent. */
    public SegmentDirectory(Path directory) {
        this.directory = directory.toAbsolutePath();
        try {
            Directories.createDirectories(this.directory);
            uncachedReadOptions = DirectIo.addOptionIfSupported(this.directory, StandardOpenOption.READ);
        } catch (IOException exception) {
            throw new StorageException("cannot open segments: directory=" + directory, exception);
        }
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (var paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString()).sorted().toList();
        }
    }

    @Override
    public SegmentFile openSegmentFile(String name) throws IOException {
        return new OpenFile(
                FileChannel.open(directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE));
    }

    @Override
    public SegmentMapping mapFile(String name) throws IOException {
        return FileMapping.mapFile(directory.resolve(name));
    }

    @Override
    public void readUncached(String name, long position, ByteBuffer target) throws IOException {
        if (!target.isDirect()) {
            throw new IllegalArgumentException("target must come from DirectIo.allocateBuffer: target=" + target);
        }
        try (var channel = FileChannel.open(directory.resolve(name), uncachedReadOptions)) {
            channel.read(target, position);
        }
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
    public void syncDirectory() throws IOException {
        Directories.syncDirectory(directory);
    }

    @Override
    public String describeFile(String name) {
        return directory.resolve(name).toString();
    }

    private record OpenFile(FileChannel channel) implements SegmentFile {
        @Override
        public long getSizeBytes() throws IOException {
            return channel.size();
        }

        @Override
        public void writeBytes(long position, ByteBuffer buffer) throws IOException {
            long basePosition = position - buffer.position();
            while (buffer.hasRemaining()) {
                channel.write(buffer, basePosition + buffer.position());
            }
        }

        @Override
        public void syncData() throws IOException {
            channel.force(false);
        }

        @Override
        public void truncateTo(long sizeBytes) throws IOException {
            channel.truncate(sizeBytes);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}

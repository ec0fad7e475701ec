package io.twinsite.tools.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads an immutable file, and holds its descriptor only during a read. A merge can have more files than a process may open. */
final class ReopeningInputStream extends InputStream {
    private final Path path;
    private long position;

    ReopeningInputStream(Path path) {
        this.path = path;
    }

    @Override
    public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        try (var channel = FileChannel.open(path)) {
            int byteCount = channel.read(ByteBuffer.wrap(bytes, offset, length), position);
            position += Math.max(0, byteCount);
            return byteCount;
        }
    }
}

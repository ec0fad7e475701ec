package io.twinsite.server.node;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Fails at a damaged member header, which {@link GZIPInputStream} takes for the end of the file. */
final class StrictGzipInputStream extends GZIPInputStream {
    private static final int BUFFER_BYTES = 8192;
    private static final int TRAILER_BYTES = 8;

    private final SeekableByteChannel channel;
    private long bufferEndOffset;

    StrictGzipInputStream(SeekableByteChannel channel) throws IOException {
        super(Channels.newInputStream(channel), BUFFER_BYTES);
        this.channel = channel;
    }

    @Override
    protected void fill() throws IOException {
        super.fill();
        bufferEndOffset = channel.position();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int byteCount = super.read(buffer, offset, length);
        if (byteCount < 0) {
            long memberEndOffset = bufferEndOffset - inf.getRemaining() + TRAILER_BYTES;
            if (memberEndOffset != channel.size()) {
                throw new ZipException("damaged gzip member header: offset=" + memberEndOffset);
            }
        }
        return byteCount;
    }
}

package io.twinsite.replicator.wire;

import io.twinsite.model.ByteReader;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.MutationViews;
import io.twinsite.model.ReleasedBytes;
import io.twinsite.model.Site;
import java.util.List;

/** Holds the bytes and the views of a payload's batches until they are resolved, and is then reused. */
public final class DecodedPayload {
    // A full frame of ordinary documents is within both.
    private static final int MAX_REUSED_BYTES = 256 << 10;
    private static final int MAX_REUSED_VIEW_COUNT = 1024;

    private final MutationViews views = new MutationViews();
    private byte[] bytes = {};
    private int length;

    /**
     * Returns the messages of {@code payload}, whose batches refer to that array.
     *
     * @throws MalformedDataException if the bytes are not a payload
     */
    public static List<Message> decodeInPlace(byte[] payload, Site sourceSite, SectionCompressor compressor) {
        return PayloadDecoder.decodePayload(new ByteReader(payload), sourceSite, compressor, new MutationViews());
    }

    /**
     * Returns the messages that {@code payload} has left, which keep no reference to its array.
     *
     * @throws MalformedDataException if the bytes are not a payload
     */
    public List<Message> decodeCopy(ByteReader payload, Site sourceSite, SectionCompressor compressor) {
        length = payload.getRemainingBytes();
        if (bytes.length < length) {
            bytes = new byte[Math.max(length, Math.min(2 * bytes.length, MAX_REUSED_BYTES))];
        }
        System.arraycopy(payload.getBuffer(), payload.getPosition(), bytes, 0, length);
        return PayloadDecoder.decodePayload(new ByteReader(bytes, 0, length), sourceSite, compressor, views);
    }

    /** Returns whether a decoded message refers to this object. */
    public boolean hasBatch() {
        return !views.isEmpty();
    }

    /** Invalidates the decoded batches, and returns whether this object is small enough to keep. */
    public boolean tryRelease() {
        boolean isReusable = bytes.length <= MAX_REUSED_BYTES && views.size() <= MAX_REUSED_VIEW_COUNT;
        views.clear();
        ReleasedBytes.overwriteRange(bytes, 0, length);
        return isReusable;
    }
}

package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.WinnerContent;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The keys and values of the two tables of winners. A content without a reference count has one reference. */
final class WinnerRows {
    private static final byte CONTENT = 0;
    private static final byte REFERENCE_COUNT = 1;
    private static final byte REPLACED_HOLDER = 2;
    private static final byte LOCKED_CONTENT = 3;

    private WinnerRows() {}

    static byte[] encodeContentKey(long winnerId) {
        return encodeKey(CONTENT, winnerId);
    }

    static byte[] encodeCountKey(long winnerId) {
        return encodeKey(REFERENCE_COUNT, winnerId);
    }

    /** Returns the key of a lock holder's write that was replaced while queued writes may still lose to it. */
    static byte[] encodeHolderKey(Key key, Version version) {
        return encodeKey(REPLACED_HOLDER, key, version);
    }

    /** Returns the key of the content that the lock holder's write {@code holderVersion} replaced. */
    static byte[] encodeLockedContentKey(Key key, Version holderVersion) {
        return encodeKey(LOCKED_CONTENT, key, holderVersion);
    }

    static boolean isContentKey(byte[] rowKey) {
        return rowKey[0] == CONTENT;
    }

    static boolean isCountKey(byte[] rowKey) {
        return rowKey[0] == REFERENCE_COUNT;
    }

    static long decodeWinnerId(byte[] rowKey) {
        return ByteBuffer.wrap(rowKey).getLong(1);
    }

    static byte[] encodeContent(WinnerContent content) {
        var writer = new ByteWriter();
        content.writeTo(writer);
        return writer.toByteArray();
    }

    static WinnerContent decodeContent(byte @Nullable [] value) {
        return value == null ? WinnerContent.UNAVAILABLE : WinnerContent.readFrom(new ByteReader(value));
    }

    static byte[] encodeCount(long referenceCount) {
        return ByteBuffer.allocate(Long.BYTES).putLong(referenceCount).array();
    }

    static long decodeCount(byte @Nullable [] value) {
        return value == null ? 1 : ByteBuffer.wrap(value).getLong();
    }

    private static byte[] encodeKey(byte kind, Key key, Version version) {
        byte[] id = ConflictKeys.encodeId(key, version);
        return ByteBuffer.allocate(1 + id.length).put(kind).put(id).array();
    }

    private static byte[] encodeKey(byte kind, long winnerId) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(kind).putLong(winnerId).array();
    }
}

package io.twinsite.server.kv;

import io.twinsite.partition.api.Request;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import java.nio.ByteBuffer;

/** Parses a request's framing. Each item starts with its ID and its length, four bits each. */
final class FramingItems {
    // Durability has a level and an optional timeout. Every write is durable on a majority, which satisfies any level.
    private static final int DURABILITY = 0x11;
    private static final int DURABILITY_WITH_TIMEOUT = 0x13;
    private static final int PRESERVE_EXPIRY = 0x50;
    private static final int LENGTH_MASK = 0x0f;

    private FramingItems() {}

    static boolean isOnlyDurability(byte firstByte, int framingBytes) {
        return isDurability(firstByte) && framingBytes == getItemBytes(firstByte);
    }

    static boolean isOnlyFence(byte firstByte, int framingBytes) {
        return firstByte == KvFrame.FENCE_ITEM && framingBytes == getItemBytes(firstByte);
    }

    /** Returns whether {@code framing} asks to preserve the expiry, or throws {@link RefusedException}. */
    static boolean parsePreservesExpiry(byte[] framing, boolean mayPreserve, boolean mayFence) {
        boolean preservesExpiry = false;
        for (int offset = 0; offset < framing.length; offset += getItemBytes(framing[offset])) {
            byte item = framing[offset];
            if (!((mayPreserve && item == PRESERVE_EXPIRY)
                            || (mayFence && item == KvFrame.FENCE_ITEM)
                            || item == KvFrame.TIMING_ITEM
                            || isDurability(item))
                    || offset + getItemBytes(item) > framing.length) {
                throw new RefusedException(
                        KvStatus.NOT_SUPPORTED,
                        "framing may hold only a durability requirement, a timing request, preserveExpiry for a write of a body, and a fence for that or a remove: first_byte=0x%02x, framing_bytes=%d"
                                .formatted(item, framing.length));
            }
            preservesExpiry |= item == PRESERVE_EXPIRY;
        }
        return preservesExpiry;
    }

    /** {@code framing} must have passed {@link #parsePreservesExpiry}. */
    static long findFence(byte[] framing) {
        int offset = findItemOffset(framing, KvFrame.FENCE_ITEM);
        return offset < 0
                ? Request.RenewFence.NO_FENCE
                : ByteBuffer.wrap(framing).getLong(offset + 1);
    }

    static boolean hasTimingItem(byte[] framing) {
        return findItemOffset(framing, KvFrame.TIMING_ITEM) >= 0;
    }

    /** Returns -1 if no item starts with {@code firstByte}. */
    private static int findItemOffset(byte[] framing, byte firstByte) {
        for (int offset = 0; offset < framing.length; offset += getItemBytes(framing[offset])) {
            if (framing[offset] == firstByte) {
                return offset;
            }
        }
        return -1;
    }

    private static boolean isDurability(byte firstByte) {
        return firstByte == DURABILITY || firstByte == DURABILITY_WITH_TIMEOUT;
    }

    private static int getItemBytes(byte firstByte) {
        return 1 + (firstByte & LENGTH_MASK);
    }
}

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
                            || isDurability(item))
                    || offset + getItemBytes(item) > framing.length) {
                throw new RefusedException(
                        KvStatus.NOT_SUPPORTED,
                        "framing may hold only a durability requirement, preserveExpiry for a write of a body, and a fence for that or a remove: first_byte=0x%02x, framing_bytes=%d"
                                .formatted(item, framing.length));
            }
            preservesExpiry |= item == PRESERVE_EXPIRY;
        }
        return preservesExpiry;
    }

    /** {@code framing} must have passed {@link #parsePreservesExpiry}. */
    static long findFence(byte[] framing) {
        for (int offset = 0; offset < framing.length; offset += getItemBytes(framing[offset])) {
            if (framing[offset] == KvFrame.FENCE_ITEM) {
                return ByteBuffer.wrap(framing).getLong(offset + 1);
            }
        }
        return Request.RenewFence.NO_FENCE;
    }

    private static boolean isDurability(byte firstByte) {
        return firstByte == DURABILITY || firstByte == DURABILITY_WITH_TIMEOUT;
    }

    private static int getItemBytes(byte firstByte) {
        return 1 + (firstByte & LENGTH_MASK);
    }
}

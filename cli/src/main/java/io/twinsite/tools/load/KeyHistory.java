package io.twinsite.tools.load;

import io.twinsite.model.Checksums;
import io.twinsite.model.Key;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * Hashes of the keys and bodies of an input's records, in a linear-probing table. It stops growing at a quarter of the heap,
 * and then still compares each record with those that it holds.
 */
final class KeyHistory {
    private static final int SLOT_BYTES = Long.BYTES + Integer.BYTES;
    private static final long MAX_SLOT_COUNT =
            Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 4 / SLOT_BYTES);
    private static final long FREE = 0;

    private final MessageDigest digest = Checksums.createSha256();
    private long[] keyHashes = new long[1024];
    private int[] bodyHashes = new int[keyHashes.length];
    private int count;

    /** Returns whether the previous record with {@code key} has another body. */
    boolean addRecord(Key key, byte[] body) {
        long keyHash = ByteBuffer.wrap(digest.digest(key.getBytes())).getLong() | Long.MIN_VALUE;
        int bodyHash = Checksums.computeCrc32c(body, 0, body.length);
        int slot = findSlot(keyHash);
        if (keyHashes[slot] != FREE) {
            boolean differs = bodyHashes[slot] != bodyHash;
            bodyHashes[slot] = bodyHash;
            return differs;
        }
        if (!isFull()) {
            keyHashes[slot] = keyHash;
            bodyHashes[slot] = bodyHash;
            count++;
        }
        if (isFull() && 2L * keyHashes.length <= MAX_SLOT_COUNT) {
            growTable();
        }
        return false;
    }

    private boolean isFull() {
        return count >= keyHashes.length / 4 * 3;
    }

    private void growTable() {
        long[] oldKeyHashes = keyHashes;
        int[] oldBodyHashes = bodyHashes;
        keyHashes = new long[2 * oldKeyHashes.length];
        bodyHashes = new int[keyHashes.length];
        for (int oldSlot = 0; oldSlot < oldKeyHashes.length; oldSlot++) {
            if (oldKeyHashes[oldSlot] != FREE) {
                int slot = findSlot(oldKeyHashes[oldSlot]);
                keyHashes[slot] = oldKeyHashes[oldSlot];
                bodyHashes[slot] = oldBodyHashes[oldSlot];
            }
        }
    }

    private int findSlot(long keyHash) {
        int mask = keyHashes.length - 1;
        int slot = (int) keyHash & mask;
        while (keyHashes[slot] != FREE && keyHashes[slot] != keyHash) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}

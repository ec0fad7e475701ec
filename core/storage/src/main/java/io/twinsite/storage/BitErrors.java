package io.twinsite.storage;

import java.nio.ByteBuffer;

/**
 * Corrects one flipped bit by a CRC32C. Two flipped bits are never mistaken for one. Random data is, with a
 * probability of its bit count divided by 2^32.
 */
public final class BitErrors {
    private static final int REFLECTED_POLYNOMIAL = 0x82F63B78;

    private BitErrors() {}

    /**
     * Flips the bit of {@code data} that explains {@code syndrome}, and returns false if none does.
     *
     * @param syndrome the stored checksum XOR the checksum of {@code data}
     */
    public static boolean tryCorrectBit(ByteBuffer data, int syndrome) {
        int bitSyndrome = REFLECTED_POLYNOMIAL;
        for (int bitIndex = data.limit() * Byte.SIZE - 1; bitIndex >= 0; bitIndex--) {
            if (bitSyndrome == syndrome) {
                flipBit(data, bitIndex);
                return true;
            }
            bitSyndrome = (bitSyndrome >>> 1) ^ ((bitSyndrome & 1) * REFLECTED_POLYNOMIAL);
        }
        return false;
    }

    public static void flipBit(ByteBuffer data, int bitIndex) {
        int byteIndex = bitIndex / Byte.SIZE;
        data.put(byteIndex, (byte) (data.get(byteIndex) ^ (1 << (bitIndex % Byte.SIZE))));
    }
}

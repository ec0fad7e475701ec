package io.twinsite.storage.keyvalue;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The form in which RocksDB stores a CRC32C. */
final class MaskedChecksum {
    private static final int ROTATION = 15;
    private static final int DELTA = 0xA282EAD8;

    private MaskedChecksum() {}

    /** Returns the stored checksum XOR the checksum of {@code data}, which is 0 for intact data. Consumes {@code data}. */
    static int computeSyndrome(int maskedChecksum, ByteBuffer data) {
        var checksum = new CRC32C();
        checksum.update(data);
        return unmaskChecksum(maskedChecksum) ^ (int) checksum.getValue();
    }

    static int unmaskChecksum(int maskedChecksum) {
        return Integer.rotateLeft(maskedChecksum - DELTA, ROTATION);
    }
}

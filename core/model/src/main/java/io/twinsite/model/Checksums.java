package io.twinsite.model;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** Checksums of array ranges. The compiler inlines these methods and removes their allocations. */
public final class Checksums {
    private Checksums() {}

    public static int computeCrc32(byte[] buffer, int offset, int length) {
        var crc = new CRC32();
        crc.update(buffer, offset, length);
        return (int) crc.getValue();
    }

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    public static int computeCrc32c(byte[] buffer, int offset, int length) {
        var crc = new CRC32C();
        crc.update(buffer, offset, length);
        return (int) crc.getValue();
    }
}

package io.twinsite.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.twinsite.bench.history.Operation;
import io.twinsite.model.Key;
import java.util.zip.CRC32C;

/** The first two properties of a generated body: a checksum over the key and the body, and the body's unique ID. */
public final class BodyStamp {
    static final String TEMPLATE = "{\"crc\":\"########\",\"id\":\"################\",";

    private static final int CHECKSUM_DIGITS = 8;
    private static final int ID_DIGITS = 16;
    private static final int CHECKSUM_OFFSET = TEMPLATE.indexOf('#');
    private static final int CHECKSUM_END = CHECKSUM_OFFSET + CHECKSUM_DIGITS;
    private static final int ID_OFFSET = TEMPLATE.indexOf('#', CHECKSUM_END);
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

    private BodyStamp() {}

    /** Returns the ID of {@code body}, or {@link Operation#CORRUPT_BODY} if it is damaged or another key's. */
    public static long readBodyId(Key key, byte[] body) {
        boolean isIntact = body.length >= TEMPLATE.length()
                && readHex(body, CHECKSUM_OFFSET, CHECKSUM_DIGITS) == computeChecksum(key, body);
        return isIntact ? readHex(body, ID_OFFSET, ID_DIGITS) : Operation.CORRUPT_BODY;
    }

    static void writeStamp(Key key, byte[] body, long bodyId) {
        writeHex(body, ID_OFFSET, ID_DIGITS, bodyId);
        writeHex(body, CHECKSUM_OFFSET, CHECKSUM_DIGITS, computeChecksum(key, body));
    }

    private static long computeChecksum(Key key, byte[] body) {
        var checksum = new CRC32C();
        checksum.update(key.getBytes());
        checksum.update(body, 0, CHECKSUM_OFFSET);
        checksum.update(body, CHECKSUM_END, body.length - CHECKSUM_END);
        return checksum.getValue();
    }

    private static void writeHex(byte[] body, int offset, int digitCount, long value) {
        for (int index = 0; index < digitCount; index++) {
            body[offset + index] = HEX_DIGITS[(int) (value >>> (4 * (digitCount - 1 - index))) & 0xF];
        }
    }

    private static long readHex(byte[] body, int offset, int digitCount) {
        long value = 0;
        for (int index = 0; index < digitCount; index++) {
            value = (value << 4) | Character.digit(body[offset + index], HEX_DIGITS.length);
        }
        return value;
    }
}

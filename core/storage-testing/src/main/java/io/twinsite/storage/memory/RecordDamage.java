package io.twinsite.storage.memory;

import static io.twinsite.storage.disk.Disk.SECTOR_BYTES;
import static io.twinsite.storage.wal.Sector.HEADER_BYTES;
import static io.twinsite.storage.wal.Sector.PAYLOAD_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinsite.storage.wal.Sector;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import java.util.TreeMap;

/** Damages the records that contain a text, in a segment or in a file of the write-ahead log. */
public final class RecordDamage {
    private RecordDamage() {}

    /**
     * Returns the new value of each byte, by position, that flips one bit in every occurrence of {@code text}. A sector of
     * the log gets a matching checksum, because a read would otherwise correct the bit.
     */
    public static SortedMap<Integer, Byte> flipBits(String fileName, byte[] content, String text) {
        boolean isLog = fileName.endsWith(".wal");
        String payload = new String(isLog ? removeSectorHeaders(content) : content, ISO_8859_1);
        byte[] damaged = content.clone();
        var changes = new TreeMap<Integer, Byte>();
        for (int offset = payload.indexOf(text); offset >= 0; offset = payload.indexOf(text, offset + 1)) {
            int sectorIndex = offset / PAYLOAD_BYTES;
            int position = isLog ? offset + (sectorIndex + 1) * HEADER_BYTES : offset;
            damaged[position] ^= 1;
            changes.put(position, damaged[position]);
            if (isLog) {
                int start = sectorIndex * SECTOR_BYTES;
                new Sector(ByteBuffer.wrap(damaged), start, sectorIndex).updateChecksum();
                for (int index = start; index < start + Integer.BYTES; index++) {
                    changes.put(index, damaged[index]);
                }
            }
        }
        return changes;
    }

    private static byte[] removeSectorHeaders(byte[] content) {
        var payload = ByteBuffer.allocate(content.length / SECTOR_BYTES * PAYLOAD_BYTES);
        for (int start = HEADER_BYTES; payload.hasRemaining(); start += SECTOR_BYTES) {
            payload.put(content, start, PAYLOAD_BYTES);
        }
        return payload.array();
    }
}

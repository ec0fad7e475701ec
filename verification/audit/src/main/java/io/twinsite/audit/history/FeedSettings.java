package io.twinsite.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32;

/**
 * The cluster's settings that decide whether a cursor of the change feed may expire.
 *
 * @param minPurgeAgeNanos the tombstone retention, less the largest difference between two stepped clocks
 */
public record FeedSettings(int partitionCount, long minPurgeAgeNanos) {
    public int getPartition(String key) {
        var crc = new CRC32();
        crc.update(key.getBytes(UTF_8));
        return (int) ((crc.getValue() >> 16) & 0x7fff) % partitionCount;
    }
}

package io.twinsite.protocol.scan;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import org.jspecify.annotations.Nullable;

/**
 * A document or tombstone in the pages and the backup files of release 0.3.0.
 *
 * @param content the flags, the uncompressed body and the user attributes; null for a tombstone
 */
public record ScannedDocument(
        ScanKey scanKey,
        Version version,
        long cas,
        long changeSequence,
        @Nullable Content content) {
    /** Decodes the result of {@link #writeState}. */
    public static ScannedDocument readState(ScanKey scanKey, ByteReader reader) {
        Version version = Version.readFrom(reader);
        return new ScannedDocument(
                scanKey,
                version,
                version.timestamp() + reader.readVarLong(),
                reader.readVarLong(),
                reader.readBoolean() ? Content.readFrom(reader) : null);
    }

    /** Writes every component except {@code scanKey}. */
    public void writeState(ByteWriter writer) {
        version.writeTo(writer);
        writer.writeVarLong(cas - version.timestamp());
        writer.writeVarLong(changeSequence);
        writer.writeBoolean(content != null);
        if (content != null) {
            content.writeTo(writer);
        }
    }

    public Key getKey() {
        return scanKey.key();
    }

    /** Returns a hash of the key and the version, or 0 for a tombstone. The digest of a set is the sum of these. */
    public long computeDigest() {
        if (content == null) {
            return 0;
        }
        long keyHash = mixBits(scanKey.position() << Integer.SIZE | Integer.toUnsignedLong(getKey().hashCode()));
        return mixBits(mixBits(keyHash + version.timestamp()) + version.site().getId());
    }

    // The finalizer of SplitMix64.
    private static long mixBits(long value) {
        long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }
}

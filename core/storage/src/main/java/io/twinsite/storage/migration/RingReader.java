package io.twinsite.storage.migration;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Reads one shard's two change rings of release 0.3.0: one for applied changes, and one for those from snapshots.
 *
 * <p>A file's 512-byte sectors each hold a CRC32C of their remainder, the ring offset of their bytes, their number, and
 * the bytes. A record holds the offset of its partition's previous one, the timestamp, the site, the CAS, the kind, the
 * key's length and the key.
 */
public final class RingReader {
    private static final Pattern FILE_NAME = Pattern.compile("[0-9]+\\.(changes|imported)");
    private static final int SECTOR_BYTES = 512;
    private static final int HEAD_BYTES = 3 * Long.BYTES + 3;

    private final Ring appliedRing;
    private final Ring importedRing;

    /** {@code kind} has the same values as in the present format. */
    public record Change(int kind, Key key, Version version, long cas) {}

    /** {@code fileReader} returns the content of the file with the given name, or no bytes. */
    public RingReader(int shardIndex, Function<String, byte[]> fileReader) {
        appliedRing = new Ring(fileReader.apply(shardIndex + ".changes"));
        importedRing = new Ring(fileReader.apply(shardIndex + ".imported"));
    }

    public static boolean isRingFile(String name) {
        return FILE_NAME.matcher(name).matches();
    }

    /**
     * Returns a partition's retained changes up to {@code lastSequence}, oldest first. {@code reference} holds the offset
     * and checksum of its last applied change, and optionally the sequence, offset and checksum of its last imported one.
     */
    public List<Change> readChanges(long lastSequence, ByteReader reference) {
        var changes = new ArrayList<Change>();
        long offset = reference.readVarLong();
        long checksum = reference.readLong();
        long importedSequence = reference.hasRemaining() ? reference.readVarLong() : 0;
        appliedRing.collectChanges(offset, checksum, lastSequence, importedSequence, changes);
        if (importedSequence > 0 && changes.size() == lastSequence - importedSequence) {
            importedRing.collectChanges(reference.readVarLong(), reference.readLong(), importedSequence, 0, changes);
        }
        return changes.reversed();
    }

    private static long computeChecksum(byte[] bytes, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return checksum.getValue();
    }

    /** The bytes after the last gap between a file's intact sectors. */
    private static final class Ring {
        private final ByteWriter bytes = new ByteWriter();
        private long startOffset;

        Ring(byte[] file) {
            var sectorsByOffset = new TreeMap<Long, ByteBuffer>();
            for (int start = 0; start + SECTOR_BYTES <= file.length; start += SECTOR_BYTES) {
                var sector = ByteBuffer.wrap(file, start, SECTOR_BYTES);
                if (sector.getInt() == (int) computeChecksum(file, sector.position(), sector.remaining())) {
                    sectorsByOffset.put(sector.getLong(), sector);
                }
            }
            sectorsByOffset.forEach((offset, sector) -> {
                if (offset != startOffset + bytes.getSize()) {
                    startOffset = offset;
                    bytes.clear();
                }
                int length = sector.getShort();
                bytes.writeRaw(file, sector.position(), length);
            });
        }

        /** Adds the changes from {@code lastSequence} back to the one after {@code endSequence}, if the checksum matches. */
        void collectChanges(long lastOffset, long checksum, long lastSequence, long endSequence, List<Change> changes) {
            if (!matchesRecord(lastOffset, checksum - (lastSequence << Integer.SIZE))) {
                return;
            }
            long offset = lastOffset;
            for (long sequence = lastSequence; sequence > endSequence && offset >= startOffset; sequence--) {
                int position = (int) (offset - startOffset);
                var reader = new ByteReader(bytes.getBuffer(), position, bytes.getSize() - position);
                offset = reader.readLong();
                var version = new Version(reader.readLong(), Site.fromId(reader.readByte()));
                long cas = reader.readLong();
                int kind = reader.readByte();
                changes.add(new Change(kind, new Key(reader.readRaw(reader.readByte())), version, cas));
            }
        }

        private boolean matchesRecord(long offset, long checksum) {
            if (offset < startOffset || offset - startOffset + HEAD_BYTES > bytes.getSize()) {
                return false;
            }
            int position = (int) (offset - startOffset);
            int sizeBytes = HEAD_BYTES + Byte.toUnsignedInt(bytes.getBuffer()[position + HEAD_BYTES - 1]);
            return position + sizeBytes <= bytes.getSize()
                    && checksum == computeChecksum(bytes.getBuffer(), position, sizeBytes);
        }
    }
}

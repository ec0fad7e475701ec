package io.twinsite.protocol.scan;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One page of a partition scan, as release 0.3.0 sends and expects it. Later releases use a {@link RecordPage}.
 *
 * @param documents the documents and tombstones that changed after the scan's first cursor, in {@link ScanKey} order
 * @param lostDocuments the documents in the page's range that have no intact copy, with the key if that is known
 * @param digest the sum of {@link ScannedDocument#computeDigest} over the page's range, unchanged documents included
 * @param startSequence the partition's change sequence when the scan started
 * @param nextCursor continues the scan; after the last page, starts a scan of the changes after {@code startSequence}
 */
public record PartitionPage(
        List<ScannedDocument> documents,
        List<Optional<Key>> lostDocuments,
        long digest,
        long startSequence,
        long nextPosition,
        String nextCursor) {
    /** The first byte of a page, and of the body of a request to {@link io.twinsite.protocol.http.ApiPaths#CONTENT}. */
    public static final int FORMAT_VERSION = 1;

    /** The {@code nextPosition} of the last page. */
    public static final long END_POSITION = 1L << Integer.SIZE;

    public static PartitionPage fromBytes(byte[] bytes) {
        ByteReader reader = createVersionedReader(bytes);
        var documents = new ArrayList<ScannedDocument>();
        for (int count = reader.readCount(); count > 0; count--) {
            documents.add(ScannedDocument.readState(ScanKey.readFrom(reader), reader));
        }
        return new PartitionPage(
                documents,
                readLostDocuments(reader),
                reader.readLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readString());
    }

    /** Returns a reader of {@code bytes} that has consumed and checked the format version. */
    public static ByteReader createVersionedReader(byte[] bytes) {
        var reader = new ByteReader(bytes);
        int formatVersion = reader.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new MalformedDataException(
                    "unsupported format: format_version=%d, supported=%d".formatted(formatVersion, FORMAT_VERSION));
        }
        return reader;
    }

    public byte[] toBytes() {
        var writer = new ByteWriter();
        writer.writeByte(FORMAT_VERSION);
        writer.writeVarLong(documents.size());
        for (ScannedDocument document : documents) {
            document.scanKey().writeTo(writer);
            document.writeState(writer);
        }
        writeLostDocuments(lostDocuments, writer);
        writer.writeLong(digest);
        writer.writeVarLong(startSequence);
        writer.writeVarLong(nextPosition);
        writer.writeString(nextCursor);
        return writer.toByteArray();
    }

    public boolean isLast() {
        return nextPosition == END_POSITION;
    }

    static List<Optional<Key>> readLostDocuments(ByteReader reader) {
        var lostDocuments = new ArrayList<Optional<Key>>();
        for (int count = reader.readCount(); count > 0; count--) {
            lostDocuments.add(reader.readBoolean() ? Optional.of(Key.readFrom(reader)) : Optional.empty());
        }
        return lostDocuments;
    }

    static void writeLostDocuments(List<Optional<Key>> lostDocuments, ByteWriter writer) {
        writer.writeVarLong(lostDocuments.size());
        for (Optional<Key> lostKey : lostDocuments) {
            writer.writeBoolean(lostKey.isPresent());
            lostKey.ifPresent(key -> key.writeTo(writer));
        }
    }
}

package io.twinsite.protocol.scan;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * One page of a partition's records, with their bodies as they are stored.
 *
 * @param entries the {@link ScanEntry} encodings, in {@link ScanKey} order
 * @param dictionaries those that the bodies use and that the query has not listed
 * @param unchangedIndexes the query's {@link KnownVersions} that are current, and were not sent. Any other up to {@code
 *     nextPosition} is gone, unless {@code entries} has its key
 * @param lostDocuments the documents in the page's range that have no intact copy, with the key if that is known
 * @param startSequence the partition's change sequence when the scan started
 * @param nextCursor continues the scan; after the last page, identifies the partition's history
 */
public record RecordPage(
        ByteBuffer entries,
        List<byte[]> dictionaries,
        BitSet unchangedIndexes,
        List<Optional<Key>> lostDocuments,
        long startSequence,
        long nextPosition,
        String nextCursor) {

    /** The result views {@code bytes}. */
    public static RecordPage fromBytes(byte[] bytes) {
        ByteReader reader = PartitionPage.createVersionedReader(bytes);
        var dictionaries = new ArrayList<byte[]>();
        for (int count = reader.readCount(); count > 0; count--) {
            dictionaries.add(reader.readBytes());
        }
        BitSet unchangedIndexes = BitSet.valueOf(reader.readBytes());
        List<Optional<Key>> lostDocuments = PartitionPage.readLostDocuments(reader);
        long startSequence = reader.readVarLong();
        long nextPosition = reader.readVarLong();
        String nextCursor = reader.readString();
        int entryBytes = reader.readVarInt();
        return new RecordPage(
                ByteBuffer.wrap(bytes, reader.skipBytes(entryBytes), entryBytes),
                dictionaries,
                unchangedIndexes,
                lostDocuments,
                startSequence,
                nextPosition,
                nextCursor);
    }

    /** Converts a page from a site of release 0.3.0. */
    public static RecordPage fromReleasedPage(PartitionPage page, int partition) {
        var entries = new ByteWriter();
        page.documents().forEach(document -> ScanEntry.writeDocument(entries, partition, document));
        return new RecordPage(
                ByteBuffer.wrap(entries.getBuffer(), 0, entries.getSize()),
                List.of(),
                new BitSet(),
                page.lostDocuments(),
                page.startSequence(),
                page.nextPosition(),
                page.nextCursor());
    }

    public byte[] toBytes() {
        var header = new ByteWriter();
        header.writeByte(PartitionPage.FORMAT_VERSION);
        header.writeVarLong(dictionaries.size());
        dictionaries.forEach(header::writeBytes);
        header.writeBytes(unchangedIndexes.toByteArray());
        PartitionPage.writeLostDocuments(lostDocuments, header);
        header.writeVarLong(startSequence);
        header.writeVarLong(nextPosition);
        header.writeString(nextCursor);
        header.writeVarLong(entries.remaining());
        return ByteBuffer.allocate(header.getSize() + entries.remaining())
                .put(header.getBuffer(), 0, header.getSize())
                .put(entries.duplicate())
                .array();
    }

    public ByteReader createEntryReader() {
        return new ByteReader(entries.array(), entries.arrayOffset() + entries.position(), entries.remaining());
    }

    public boolean isLast() {
        return nextPosition == PartitionPage.END_POSITION;
    }
}

package io.twinsite.protocol.scan;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.Collection;
import java.util.List;

/**
 * What a client wants in a {@link RecordPage}.
 *
 * @param includesTombstones whether the page holds tombstones, which stand for expired documents too
 * @param known the documents that the site need not read or send if they have these versions
 * @param endPosition the position at which the page should end, because {@code known} does
 * @param dictionaryIds the dictionaries that the client has
 */
public record RecordQuery(boolean includesTombstones, KnownVersions known, long endPosition, List<Long> dictionaryIds) {
    public static final int MAX_DICTIONARY_COUNT = 4096;
    public static final int MAX_BYTES =
            KnownVersions.MAX_COUNT * KnownVersions.ENTRY_BYTES + (MAX_DICTIONARY_COUNT + 4) * Long.BYTES;

    public static RecordQuery ofAllDocuments(boolean includesTombstones) {
        return new RecordQuery(includesTombstones, new KnownVersions(), PartitionPage.END_POSITION, List.of());
    }

    public static RecordQuery fromBytes(byte[] bytes) {
        ByteReader reader = PartitionPage.createVersionedReader(bytes);
        return new RecordQuery(
                reader.readBoolean(), KnownVersions.readFrom(reader), reader.readCounter(), reader.readLongs());
    }

    public RecordQuery withDictionaryIds(Collection<Long> ids) {
        return new RecordQuery(
                includesTombstones,
                known,
                endPosition,
                ids.stream().limit(MAX_DICTIONARY_COUNT).toList());
    }

    public byte[] toBytes() {
        var writer = new ByteWriter();
        writer.writeByte(PartitionPage.FORMAT_VERSION);
        writer.writeBoolean(includesTombstones);
        known.writeTo(writer);
        writer.writeVarLong(endPosition);
        writer.writeLongs(dictionaryIds);
        return writer.toByteArray();
    }
}

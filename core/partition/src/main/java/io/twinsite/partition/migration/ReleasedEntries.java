package io.twinsite.partition.migration;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.PartitionHeader;

/** Converts the Raft entries of releases 0.1.0 to 0.3.0, whose documents are a key, metadata and content. */
public final class ReleasedEntries {
    private static final int LOCAL_WRITE = 1;
    private static final int REPLICATED_WRITE = 2;
    private static final int PUT_METADATA = 3;
    private static final int REMOVE_DOCUMENT = 4;
    private static final int REMOVE_SEQUENCED_DOCUMENT = 13;
    private static final int LOSE_CONTENT = 20;

    /** Release 0.1.1 logs a removal's change sequence as a record of this table, directly before the removal. */
    private static final int REMOVED_SEQUENCE_TABLE_ID = 9;

    /** Release 0.1.0 logs no change sequence, so the removed tombstone may have been the latest change. */
    private static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

    private final int partition;
    private final ByteReader reader;
    private final ByteWriter writer;

    private ReleasedEntries(int partition, byte[] entry) {
        this.partition = partition;
        this.reader = EntryCodec.readHeader(entry, new PartitionHeader());
        this.writer = new ByteWriter(entry.length + entry.length / 16);
        writer.writeByte(EntryCodec.FORMAT);
        writer.writeRaw(entry, 1, reader.getPosition() - 1);
    }

    /** Returns {@code entry} in the current format, which may be the same array. */
    public static byte[] convertEntry(int partition, byte[] entry) {
        return entry.length > 0 && entry[0] == EntryCodec.FORMAT
                ? entry
                : new ReleasedEntries(partition, entry).convertEffects();
    }

    private byte[] convertEffects() {
        while (reader.hasRemaining()) {
            int code = reader.readByte();
            switch (code) {
                case LOCAL_WRITE -> {
                    convertWrite(DocumentEffect.LOCAL_WRITE);
                    EntryCodec.writeStreamPosition(reader.readVarLong(), reader.readVarLong(), writer);
                }
                case REPLICATED_WRITE -> convertWrite(DocumentEffect.REPLICATED_WRITE);
                case PUT_METADATA -> {
                    var key = Key.readFrom(reader);
                    var metadata = DocumentMetadata.readFrom(reader);
                    writeMetadata(
                            reader.readBoolean() ? DocumentEffect.IMPORT : DocumentEffect.METADATA_UPDATE,
                            key,
                            metadata);
                }
                case LOSE_CONTENT ->
                    writeMetadata(DocumentEffect.CONTENT_LOSS, Key.readFrom(reader), DocumentMetadata.readFrom(reader));
                case REMOVE_DOCUMENT -> writeRemoval(Key.readFrom(reader), UNKNOWN_SEQUENCE);
                case REMOVE_SEQUENCED_DOCUMENT -> writeRemoval(Key.readFrom(reader), reader.readVarLong());
                default -> convertEffect(EntryCodec.readEffect(code, reader));
            }
        }
        return writer.toByteArray();
    }

    private void convertWrite(DocumentEffect effect) {
        EntryCodec.writeDocumentEffect(
                effect,
                partition,
                Key.readFrom(reader),
                DocumentMetadata.readFrom(reader),
                new ContentView().wrap(reader),
                writer);
    }

    private void convertEffect(Effect effect) {
        if (!(effect instanceof Effect.SetRecord set)
                || set.tableId() != REMOVED_SEQUENCE_TABLE_ID
                || set.value() == null) {
            EntryCodec.writeEffect(effect, writer);
            return;
        }
        int code = reader.readByte();
        if (code != REMOVE_DOCUMENT) {
            throw new MalformedDataException("a removal must follow its change sequence: code=" + code);
        }
        writeRemoval(Key.readFrom(reader), new ByteReader(set.value()).readLong());
    }

    private void writeRemoval(Key key, long changeSequence) {
        var tombstone =
                new DocumentMetadata(Version.NONE, VersionVector.EMPTY, true, 0, changeSequence, Attributes.EMPTY);
        writeMetadata(DocumentEffect.REMOVAL, key, tombstone);
    }

    private void writeMetadata(DocumentEffect effect, Key key, DocumentMetadata metadata) {
        EntryCodec.writeDocumentEffect(effect, partition, key, metadata, null, writer);
    }
}

package io.twinsite.partition.state;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import java.util.ArrayList;
import java.util.List;

/** Encodes a Raft entry: the cluster version, the header's differences, then effects up to the end. */
public final class EntryCodec {

    private static final int EFFECT_OVERHEAD_BYTES = 128;

    static final int LOCAL_WRITE = 1;
    static final int REPLICATED_WRITE = 2;
    static final int PUT_METADATA = 3;
    private static final int REMOVE_DOCUMENT = 4;
    private static final int APPEND_MUTATION = 5;
    private static final int PUT_RECORD = 6;
    private static final int DELETE_RECORD = 7;
    private static final int REPLACE_MUTATION = 12;
    private static final int REMOVE_SEQUENCED_DOCUMENT = 13;
    private static final int LOSE_CONTENT = 20;

    /** Format version 1 logs a removal's change sequence as a record of this table, directly before the removal. */
    private static final int REMOVED_SEQUENCE_TABLE_ID = 9;

    private EntryCodec() {}

    /** Appends the entry that applies {@code effects} and changes {@code baseHeader} into {@code header}. */
    public static void writeEntry(
            PartitionHeader baseHeader, PartitionHeader header, List<Effect> effects, ByteWriter writer) {
        writer.writeByte(ClusterVersion.LATEST);
        header.writeDelta(baseHeader, writer);
        for (int index = 0; index < effects.size(); index++) {
            writeEffect(effects.get(index), writer);
        }
    }

    /** Returns the approximate encoded size of {@code effect}. */
    public static int estimateSizeBytes(Effect effect) {
        return EFFECT_OVERHEAD_BYTES
                + switch (effect) {
                    case Effect.LocalWrite write -> getPayloadBytes(write.document());
                    case Effect.ReplicatedWrite write -> getPayloadBytes(write.document());
                    case Effect.PutMetadata put ->
                        put.metadata().localAttributes().getSizeBytes();
                    case Effect.LoseContent loss ->
                        loss.metadata().localAttributes().getSizeBytes();
                    case Effect.RemoveDocument remove -> remove.key().getBytes().length;
                    case Effect.AppendMutation append -> append.mutation().getSizeBytes();
                    case Effect.ReplaceMutation replace -> replace.mutation().getSizeBytes();
                    case Effect.SetRecord set -> set.value() == null ? 0 : set.value().length;
                };
    }

    /** Applies the entry's differences to {@code header}, and returns a reader positioned at its first effect. */
    static ByteReader readHeader(byte[] entry, PartitionHeader header) {
        var reader = openEntry(entry);
        header.applyDelta(reader);
        return reader;
    }

    /** Undoes {@link #readHeader} of the same {@code entry}. */
    static void revertHeader(byte[] entry, PartitionHeader header) {
        header.revertDelta(openEntry(entry));
    }

    /** Returns how much {@code entry} adds to a field of the header. */
    public static long readDifference(byte[] entry, HeaderField.Sequence field) {
        var difference = new PartitionHeader();
        var _ = readHeader(entry, difference);
        return difference.getValue(field) - new PartitionHeader().getValue(field);
    }

    public static List<Effect> readEffects(byte[] entry) {
        var effects = new ArrayList<Effect>();
        for (var reader = readHeader(entry, new PartitionHeader()); reader.hasRemaining(); ) {
            effects.add(readEffect(reader));
        }
        return effects;
    }

    static Effect readEffect(ByteReader reader) {
        return readEffect(reader.readByte(), reader);
    }

    /** Reads the effect whose {@code code} was just read. */
    static Effect readEffect(int code, ByteReader reader) {
        return switch (code) {
            case LOCAL_WRITE ->
                new Effect.LocalWrite(Document.readFrom(reader), reader.readVarLong(), reader.readVarLong());
            case REPLICATED_WRITE -> new Effect.ReplicatedWrite(Document.readFrom(reader));
            case PUT_METADATA ->
                new Effect.PutMetadata(Key.readFrom(reader), DocumentMetadata.readFrom(reader), reader.readBoolean());
            case REMOVE_DOCUMENT ->
                new Effect.RemoveDocument(Key.readFrom(reader), Effect.RemoveDocument.UNKNOWN_SEQUENCE);
            case REMOVE_SEQUENCED_DOCUMENT -> new Effect.RemoveDocument(Key.readFrom(reader), reader.readVarLong());
            case LOSE_CONTENT -> new Effect.LoseContent(Key.readFrom(reader), DocumentMetadata.readFrom(reader));
            case APPEND_MUTATION -> new Effect.AppendMutation(Mutation.readFrom(reader));
            case REPLACE_MUTATION -> new Effect.ReplaceMutation(Mutation.readFrom(reader));
            case PUT_RECORD -> readRecordOrRemoval(reader);
            case DELETE_RECORD -> new Effect.SetRecord(reader.readByte(), reader.readBytes(), null);
            default -> throw new MalformedDataException("unknown effect: code=" + code);
        };
    }

    private static ByteReader openEntry(byte[] entry) {
        var reader = new ByteReader(entry);
        ClusterVersion.requireSupported("partition", reader.readByte());
        return reader;
    }

    private static Effect readRecordOrRemoval(ByteReader reader) {
        int tableId = reader.readByte();
        byte[] key = reader.readBytes();
        byte[] value = reader.readBytes();
        if (tableId != REMOVED_SEQUENCE_TABLE_ID) {
            return new Effect.SetRecord(tableId, key, value);
        }
        int code = reader.readByte();
        if (code != REMOVE_DOCUMENT) {
            throw new MalformedDataException("a removal must follow its change sequence: code=" + code);
        }
        return new Effect.RemoveDocument(Key.readFrom(reader), new ByteReader(value).readLong());
    }

    private static int getPayloadBytes(Document document) {
        return document.content().getSizeBytes()
                + document.metadata().localAttributes().getSizeBytes();
    }

    private static void writeEffect(Effect effect, ByteWriter writer) {
        switch (effect) {
            case Effect.LocalWrite write -> {
                writer.writeByte(LOCAL_WRITE);
                write.document().writeTo(writer);
                writer.writeVarLong(write.sequence());
                writer.writeVarLong(write.createdMillis());
            }
            case Effect.ReplicatedWrite write -> {
                writer.writeByte(REPLICATED_WRITE);
                write.document().writeTo(writer);
            }
            case Effect.PutMetadata put -> {
                writer.writeByte(PUT_METADATA);
                put.key().writeTo(writer);
                put.metadata().writeTo(writer);
                writer.writeBoolean(put.isImport());
            }
            case Effect.LoseContent loss -> {
                writer.writeByte(LOSE_CONTENT);
                loss.key().writeTo(writer);
                loss.metadata().writeTo(writer);
            }
            case Effect.RemoveDocument remove -> {
                writer.writeByte(REMOVE_SEQUENCED_DOCUMENT);
                remove.key().writeTo(writer);
                writer.writeVarLong(remove.changeSequence());
            }
            case Effect.AppendMutation append -> {
                writer.writeByte(APPEND_MUTATION);
                append.mutation().writeTo(writer);
            }
            case Effect.ReplaceMutation replace -> {
                writer.writeByte(REPLACE_MUTATION);
                replace.mutation().writeTo(writer);
            }
            case Effect.SetRecord set -> writeRecord(set, writer);
        }
    }

    private static void writeRecord(Effect.SetRecord set, ByteWriter writer) {
        writer.writeByte(set.value() == null ? DELETE_RECORD : PUT_RECORD);
        writer.writeByte(set.tableId());
        writer.writeBytes(set.key());
        if (set.value() != null) {
            writer.writeBytes(set.value());
        }
    }
}

package io.twinsite.partition.state;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Metadata;
import io.twinsite.model.Mutation;
import io.twinsite.model.RecordView;
import io.twinsite.model.RecordWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a Raft entry: the format, the header's differences, then effects up to the end. */
public final class EntryCodec {
    /** Earlier formats encode the header alike, but their effects need conversion. */
    public static final int FORMAT = 4;

    private static final int APPEND_MUTATION = 5;
    private static final int PUT_RECORD = 6;
    private static final int DELETE_RECORD = 7;
    private static final int REPLACE_MUTATION = 12;
    private static final int DELETE_RANGE = 21;

    private EntryCodec() {}

    /** Starts the entry that changes {@code baseHeader} into {@code header}. */
    public static void writeHeader(PartitionHeader baseHeader, PartitionHeader header, ByteWriter writer) {
        writer.writeByte(FORMAT);
        header.writeDelta(baseHeader, writer);
    }

    /** Follow a {@link DocumentEffect#LOCAL_WRITE} with {@link #writeStreamPosition}. */
    public static void writeDocumentEffect(
            DocumentEffect effect,
            int partition,
            Key key,
            Metadata metadata,
            @Nullable ContentView content,
            ByteWriter writer) {
        writer.writeByte(effect.getCode());
        RecordWriter.writeRecord(writer, partition, key, metadata, content);
    }

    public static void writeStreamPosition(long sequence, long createdMillis, ByteWriter writer) {
        writer.writeVarLong(sequence);
        writer.writeVarLong(createdMillis);
    }

    public static void writeEffect(Effect effect, ByteWriter writer) {
        switch (effect) {
            case Effect.AppendMutation append -> {
                writer.writeByte(APPEND_MUTATION);
                append.mutation().writeTo(writer);
            }
            case Effect.ReplaceMutation replace -> {
                writer.writeByte(REPLACE_MUTATION);
                replace.mutation().writeTo(writer);
            }
            case Effect.DeleteRange range -> {
                writer.writeByte(DELETE_RANGE);
                writer.writeByte(range.tableId());
                writer.writeBytes(range.fromKey());
                writer.writeBytes(range.toKey());
            }
            case Effect.SetRecord set -> {
                writer.writeByte(set.value() == null ? DELETE_RECORD : PUT_RECORD);
                writer.writeByte(set.tableId());
                writer.writeBytes(set.key());
                if (set.value() != null) {
                    writer.writeBytes(set.value());
                }
            }
        }
    }

    /** Applies the differences in an entry of any format to {@code header}, and returns a reader at its first effect. */
    public static ByteReader readHeader(byte[] entry, PartitionHeader header) {
        var reader = new ByteReader(entry);
        readHeader(reader, header);
        return reader;
    }

    static void readHeader(ByteReader entry, PartitionHeader header) {
        header.applyDelta(skipFormat(entry));
    }

    /** Undoes {@link #readHeader(byte[], PartitionHeader)} of the same {@code entry}. */
    static void revertHeader(byte[] entry, PartitionHeader header) {
        header.revertDelta(skipFormat(new ByteReader(entry)));
    }

    /** Returns how much {@code entry} adds to a field of the header. */
    public static long readDifference(byte[] entry, HeaderField.Sequence field) {
        var difference = new PartitionHeader();
        var _ = readHeader(entry, difference);
        return difference.getValue(field) - new PartitionHeader().getValue(field);
    }

    /** Returns the effects that change no document. */
    public static List<Effect> readEffects(byte[] entry) {
        var effects = new ArrayList<Effect>();
        var record = new RecordView();
        for (var reader = new EffectReader(readHeader(entry, new PartitionHeader())); reader.hasNext(); ) {
            if (reader.readNext(record) == null) {
                effects.add(reader.getEffect());
            }
        }
        return effects;
    }

    /** Returns what the local writes of {@code entry} append to the outbound stream. */
    public static List<Mutation> readLocalWrites(byte[] entry) {
        var writes = new ArrayList<Mutation>();
        var record = new RecordView();
        for (var reader = new EffectReader(readHeader(entry, new PartitionHeader())); reader.hasNext(); ) {
            if (reader.readNext(record) == DocumentEffect.LOCAL_WRITE) {
                writes.add(Mutation.ofWrite(reader.getSequence(), record.decodeDocument(), reader.getCreatedMillis()));
            }
        }
        return writes;
    }

    /** Reads the effect whose {@code code} was just read. */
    public static Effect readEffect(int code, ByteReader reader) {
        return switch (code) {
            case APPEND_MUTATION -> new Effect.AppendMutation(Mutation.readFrom(reader));
            case REPLACE_MUTATION -> new Effect.ReplaceMutation(Mutation.readFrom(reader));
            case PUT_RECORD -> new Effect.SetRecord(reader.readByte(), reader.readBytes(), reader.readBytes());
            case DELETE_RECORD -> new Effect.SetRecord(reader.readByte(), reader.readBytes(), null);
            case DELETE_RANGE -> new Effect.DeleteRange(reader.readByte(), reader.readBytes(), reader.readBytes());
            default -> throw new MalformedDataException("unknown effect: code=" + code);
        };
    }

    private static ByteReader skipFormat(ByteReader reader) {
        int format = reader.readByte();
        if (format < 1 || format > FORMAT) {
            throw new MalformedDataException(
                    "unknown partition format: version=%d, supported=1-%d".formatted(format, FORMAT));
        }
        return reader;
    }
}

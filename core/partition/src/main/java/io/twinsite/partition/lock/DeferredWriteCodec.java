package io.twinsite.partition.lock;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.Mutation;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Expiry;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.ReplyAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the entries of the durable queues. A local write may end with a reply address. */
final class DeferredWriteCodec {
    private static final int REPLICATED = 1;
    private static final int LOCAL_PUT = 2;
    private static final int LOCAL_DELETE = 3;
    private static final int LOCAL_EDIT = 4;
    private static final int LOCAL_EDIT_WITH_FLAGS = 5;
    private static final int LOCAL_PATCH = 6;
    private static final int LOCAL_INCREMENT = 7;
    private static final int LOCAL_CLEARING_EDIT = 8;

    /** Precedes the code of a write whose expiry is not the default, with the absolute time and whether it preserves. */
    private static final int EXPIRY = 9;

    /** Precedes the other codes of a write that is answered with its document. */
    private static final int RETURNS_DOCUMENT = 10;

    /** Is never true. It has the form of a lock token, and no release queues a client's write that has one. */
    private static final Condition WRAPPER_CONDITION = Condition.ofCas(Long.MIN_VALUE);

    // An element's index is its code in the disk format.
    private static final List<Condition.Kind> CONDITION_KINDS = List.of(
            Condition.Kind.NONE,
            Condition.Kind.ABSENT,
            Condition.Kind.EXISTS,
            Condition.Kind.CAS,
            Condition.Kind.MIGRATED,
            Condition.Kind.MIGRATED_OVER_PURGES);
    private static final List<AttributeEdit.Operation> OPERATIONS = List.of(
            AttributeEdit.Operation.UPSERT,
            AttributeEdit.Operation.INSERT,
            AttributeEdit.Operation.REPLACE,
            AttributeEdit.Operation.REMOVE);
    private static final List<BodyEdit.Operation> BODY_OPERATIONS = List.of(
            BodyEdit.Operation.UPSERT,
            BodyEdit.Operation.INSERT,
            BodyEdit.Operation.REPLACE,
            BodyEdit.Operation.REMOVE,
            BodyEdit.Operation.ARRAY_APPEND,
            BodyEdit.Operation.ARRAY_PREPEND,
            BodyEdit.Operation.ARRAY_INSERT,
            BodyEdit.Operation.ARRAY_ADD_UNIQUE,
            BodyEdit.Operation.COUNTER);

    private DeferredWriteCodec() {}

    static byte[] encodeKey(Key key, long position) {
        var writer = new ByteWriter();
        key.writeTo(writer);
        writer.writeLong(position);
        return writer.toByteArray();
    }

    static byte[] encodeValue(DeferredWrite deferred) {
        var writer = new ByteWriter();
        switch (deferred) {
            case DeferredWrite.Replicated replicated -> {
                writer.writeByte(REPLICATED);
                replicated.mutation().writeTo(writer);
            }
            case DeferredWrite.Local local -> {
                if (local.write().returnsDocument()) {
                    writer.writeByte(RETURNS_DOCUMENT);
                }
                if (!local.write().hasDefaultExpiry()) {
                    writer.writeByte(EXPIRY);
                    writer.writeVarLong(local.write().expiry().millis());
                    writer.writeBoolean(local.write().expiry().preserving());
                }
                writeUpdate(local, writer);
                writer.writeByte(
                        CONDITION_KINDS.indexOf(local.write().condition().kind()));
                writer.writeVarLong(local.write().condition().cas());
                writer.writeLong(local.arrivalTimestamp());
                if (local.replyAddress() != null) {
                    writer.writeVarLong(local.replyAddress().nodeNumber());
                    writer.writeLong(local.replyAddress().waiterId());
                }
            }
        }
        return writer.toByteArray();
    }

    /** Cluster version 1 stored a write for which it had no code as the body of a put whose condition is false. */
    static DeferredWrite decodeValue(Key key, byte[] value) {
        var deferred = decodeEntry(key, value);
        while (deferred instanceof DeferredWrite.Local local
                && local.write().update() instanceof Update.Put put
                && local.write().condition().equals(WRAPPER_CONDITION)) {
            deferred = decodeEntry(key, put.body());
        }
        return deferred;
    }

    private static DeferredWrite decodeEntry(Key key, byte[] value) {
        var reader = new ByteReader(value);
        int code = reader.readByte();
        if (code == REPLICATED) {
            return new DeferredWrite.Replicated(Mutation.readFrom(reader));
        }
        boolean returnsDocument = code == RETURNS_DOCUMENT;
        if (returnsDocument) {
            code = reader.readByte();
        }
        Expiry expiry = null;
        if (code == EXPIRY) {
            expiry = new Expiry(reader.readVarLong(), /* relative= */ false, reader.readBoolean());
            code = reader.readByte();
        }
        Update update = switch (code) {
            case LOCAL_PUT -> new Update.Put(reader.readInt(), reader.readBytes());
            case LOCAL_DELETE -> new Update.Delete();
            case LOCAL_EDIT -> readEdit(reader, null, false);
            case LOCAL_EDIT_WITH_FLAGS -> readEdit(reader, reader.readInt(), false);
            case LOCAL_CLEARING_EDIT -> readEdit(reader, reader.readBoolean() ? reader.readInt() : null, true);
            case LOCAL_PATCH -> new Update.Patch(readAttributeEdits(reader), readBodyEdits(reader));
            case LOCAL_INCREMENT -> new Update.Increment(reader.readLong(), reader.readBoolean(), reader.readLong());
            default -> throw new MalformedDataException("unknown deferred write: code=" + code);
        };
        int chargedBytes = code == LOCAL_PATCH ? reader.readVarInt() : 0;
        var condition = new Condition(readCode(reader, CONDITION_KINDS), reader.readVarLong());
        long arrivalTimestamp = reader.readLong();
        var replyAddress = reader.hasRemaining() ? new ReplyAddress(reader.readVarInt(), reader.readLong()) : null;
        var write = new Request.Write(key, update, condition);
        return new DeferredWrite.Local(
                new Request.Write(
                        key,
                        update,
                        condition,
                        /* replyWhenQueued= */ false,
                        expiry == null ? write.expiry() : expiry,
                        returnsDocument),
                arrivalTimestamp,
                replyAddress,
                chargedBytes);
    }

    private static void writeUpdate(DeferredWrite.Local local, ByteWriter writer) {
        switch (local.write().update()) {
            case Update.Put put -> {
                writer.writeByte(LOCAL_PUT);
                writer.writeInt(put.flags());
                writer.writeBytes(put.body());
            }
            case Update.Delete() -> writer.writeByte(LOCAL_DELETE);
            case Update.Edit edit -> writeEdit(edit, writer);
            case Update.Patch patch -> {
                writePatch(patch, writer);
                writer.writeVarLong(local.chargedBytes());
            }
            case Update.Increment increment -> {
                writer.writeByte(LOCAL_INCREMENT);
                writer.writeLong(increment.delta());
                writer.writeBoolean(increment.decrements());
                writer.writeLong(increment.initialValue());
            }
        }
    }

    private static void writeEdit(Update.Edit update, ByteWriter writer) {
        if (update.clearsUserAttributes()) {
            writer.writeByte(LOCAL_CLEARING_EDIT);
            writer.writeBoolean(update.flags() != null);
            if (update.flags() != null) {
                writer.writeInt(update.flags());
            }
        } else if (update.flags() == null) {
            writer.writeByte(LOCAL_EDIT);
        } else {
            writer.writeByte(LOCAL_EDIT_WITH_FLAGS);
            writer.writeInt(update.flags());
        }
        writeAttributeEdits(update.edits(), writer);
        writer.writeBoolean(update.body() != null);
        if (update.body() != null) {
            writer.writeBytes(update.body());
        }
        writer.writeBoolean(update.importOnly());
    }

    private static void writeAttributeEdits(List<AttributeEdit> edits, ByteWriter writer) {
        writer.writeVarLong(edits.size());
        for (var edit : edits) {
            writer.writeByte(OPERATIONS.indexOf(edit.operation()));
            writer.writeString(edit.path());
            writer.writeString(edit.json());
            writer.writeBoolean(edit.createParents());
            writer.writeBoolean(edit.expandMacro());
        }
    }

    private static void writePatch(Update.Patch patch, ByteWriter writer) {
        writer.writeByte(LOCAL_PATCH);
        writeAttributeEdits(patch.attributeEdits(), writer);
        writer.writeVarLong(patch.bodyEdits().size());
        for (var edit : patch.bodyEdits()) {
            writer.writeByte(BODY_OPERATIONS.indexOf(edit.operation()));
            writer.writeString(edit.path());
            writer.writeBytes(edit.json());
            writer.writeBoolean(edit.createParents());
        }
    }

    private static List<AttributeEdit> readAttributeEdits(ByteReader reader) {
        var edits = new ArrayList<AttributeEdit>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            edits.add(new AttributeEdit(
                    readCode(reader, OPERATIONS),
                    reader.readString(),
                    reader.readString(),
                    reader.readBoolean(),
                    reader.readBoolean()));
        }
        return edits;
    }

    private static List<BodyEdit> readBodyEdits(ByteReader reader) {
        var edits = new ArrayList<BodyEdit>();
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            edits.add(new BodyEdit(
                    readCode(reader, BODY_OPERATIONS), reader.readString(), reader.readBytes(), reader.readBoolean()));
        }
        return edits;
    }

    private static <T> T readCode(ByteReader reader, List<T> valuesByCode) {
        int code = reader.readByte();
        if (code >= valuesByCode.size()) {
            throw new MalformedDataException(
                    "unknown code in a deferred write: code=%d, values=%s".formatted(code, valuesByCode));
        }
        return valuesByCode.get(code);
    }

    private static Update.Edit readEdit(ByteReader reader, @Nullable Integer flags, boolean clearsUserAttributes) {
        var edits = readAttributeEdits(reader);
        return new Update.Edit(
                edits,
                reader.readBoolean() ? reader.readBytes() : null,
                reader.readBoolean(),
                flags,
                clearsUserAttributes);
    }
}

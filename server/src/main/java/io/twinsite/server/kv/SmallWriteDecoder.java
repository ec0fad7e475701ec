package io.twinsite.server.kv;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.partition.api.AttributePath;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.protocol.kv.KvHeader;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.PathSpec;
import io.twinsite.server.security.Permission;
import io.twinsite.server.security.Principal;
import io.twinsite.server.shard.ShardLatencies.Stage;
import io.twinsite.shard.admission.RequestBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Copies one connection's gets, small puts and imports from the socket's buffer into batches. It takes only complete frames
 * that {@link RequestDecoder} would accept, and leaves that class every other frame and every error.
 */
final class SmallWriteDecoder {
    private static final int MAX_IMPORT_BYTES = 1024;

    private final RequestDispatcher dispatcher;
    private final KeyDecoder keyDecoder;
    private final int partitionCount;

    /** The name in the latest import, which the next one most likely repeats. */
    private String attributeName = "";

    private byte[] attributeNameBytes = {};

    SmallWriteDecoder(RequestDispatcher dispatcher, KeyDecoder keyDecoder, int partitionCount) {
        this.dispatcher = dispatcher;
        this.keyDecoder = keyDecoder;
        this.partitionCount = partitionCount;
    }

    /** See {@link io.twinsite.protocol.kv.KvFrameParser.Listener#tryConsumeFrame}. */
    boolean tryConsumeFrame(ByteBuf input, Principal principal) {
        var header = KvHeader.peekFrom(input);
        int opcode = header.opcode();
        if (opcode == KvOpcode.GET) {
            return tryConsumeGet(input, principal);
        }
        boolean isImport = opcode == KvOpcode.MUTATE_IN;
        Condition conditionWithoutCas = isImport ? Condition.EXISTS : RequestDecoder.findPutCondition(opcode);
        if (conditionWithoutCas == null
                || (header.magic() != KvMagic.REQUEST && header.magic() != KvMagic.FRAMED_REQUEST)
                || header.valueLength() > (isImport ? MAX_IMPORT_BYTES : SmallWrite.MAX_VALUE_BYTES)
                || header.extrasLength() != (isImport ? 0 : RequestDecoder.PUT_EXTRAS_BYTES)
                || (header.cas() != 0 && opcode == KvOpcode.INSERT)
                || !RequestDecoder.isDatatypeSupported(header.datatype())
                || !principal.hasPermission(isImport ? Permission.IMPORT : Permission.WRITE)) {
            return false;
        }
        int frameBytes = KvHeader.SIZE_BYTES + (int) header.getBodyLength();
        int framingIndex = input.readerIndex() + KvHeader.SIZE_BYTES;
        int extrasIndex = framingIndex + header.framingLength();
        int keyIndex = extrasIndex + header.extrasLength();
        if (!input.isReadable(frameBytes)) {
            return false;
        }
        boolean hasFraming = extrasIndex > framingIndex;
        boolean hasFence = hasFraming
                && !isImport
                && FramingItems.isOnlyFence(input.getByte(framingIndex), header.framingLength());
        if (hasFraming
                && !hasFence
                && !FramingItems.isOnlyDurability(input.getByte(framingIndex), header.framingLength())) {
            return false;
        }
        Key key = readKey(input, keyIndex, header.keyLength(), header.partitionOrStatus());
        if (key == null) {
            return false;
        }
        var condition = RequestDecoder.selectCondition(header.cas(), conditionWithoutCas);
        RequestBatch batch = dispatcher.getOpenBatch(header.partitionOrStatus());
        int valueBytes = (int) header.valueLength();
        ByteWriter values = batch.getValues();
        int valueOffset = values.skipBytes(valueBytes);
        input.getBytes(keyIndex + header.keyLength(), values.getBuffer(), valueOffset, valueBytes);
        int jsonBytes = isImport ? parseImport(values.getBuffer(), valueOffset, valueBytes) : 0;
        if (jsonBytes < 0 || !dispatcher.getAccount().reserveIfAvailable(frameBytes + KvCall.PENDING_BYTES)) {
            values.truncateTo(valueOffset);
            return false;
        }
        KvCall call = dispatcher.startCall(
                isImport ? Stage.EDIT_REQUEST : Stage.WRITE_REQUEST, opcode, header.opaque(), frameBytes);
        SmallWrite write = batch.addSmallWrite(key, call);
        if (isImport) {
            call.setHasZeroToken(true);
            write.setImport(condition, attributeName, !principal.hasPermission(Permission.WRITE), jsonBytes);
        } else {
            write.setPut(condition, input.getInt(extrasIndex), valueBytes);
            if (hasFence) {
                write.setFence(input.getLong(framingIndex + 1));
            }
            write.setExpiry(
                    KvExpiry.decodeExpiry(input.getInt(extrasIndex + Integer.BYTES), /* isPreserving= */ false));
        }
        input.skipBytes(frameBytes);
        return true;
    }

    /** Returns null unless the key is valid and belongs to {@code partition}. */
    private @Nullable Key readKey(ByteBuf input, int index, int fieldBytes, int partition) {
        int idBytes = keyDecoder.countIdBytes(input, index, fieldBytes);
        int length = fieldBytes - idBytes;
        CollectionName collection =
                idBytes == KeyDecoder.MALFORMED ? null : keyDecoder.findCollection(input, index, idBytes);
        if (collection == null || length == 0 || length > Limits.MAX_KEY_BYTES) {
            return null;
        }
        byte[] bytes = new byte[length];
        input.getBytes(index + idBytes, bytes);
        var key = new Key(collection, bytes);
        return key.getPartition(partitionCount) == partition ? key : null;
    }

    private boolean tryConsumeGet(ByteBuf input, Principal principal) {
        // A header that is passed to a method that is not inlined would be allocated, for writes too.
        var header = KvHeader.peekFrom(input);
        int frameBytes = KvHeader.SIZE_BYTES + header.keyLength();
        if (header.magic() != KvMagic.REQUEST
                || header.getBodyLength() != header.keyLength()
                || !RequestDecoder.isDatatypeSupported(header.datatype())
                || !principal.hasPermission(Permission.READ)
                || !input.isReadable(frameBytes)) {
            return false;
        }
        Key key = readKey(
                input, input.readerIndex() + KvHeader.SIZE_BYTES, header.keyLength(), header.partitionOrStatus());
        if (key == null || !dispatcher.getAccount().reserveIfAvailable(frameBytes + KvCall.PENDING_BYTES)) {
            return false;
        }
        KvCall call = dispatcher.startCall(Stage.READ_REQUEST, KvOpcode.GET, header.opaque(), frameBytes);
        dispatcher.getOpenBatch(header.partitionOrStatus()).addRequest(Request.Get.ofContent(key), call);
        input.skipBytes(frameBytes);
        return true;
    }

    /**
     * Sets {@link #attributeName} and returns the length of the value, if the range is one upsert of a whole local
     * attribute, in ASCII. Otherwise returns -1.
     */
    private int parseImport(byte[] buffer, int offset, int length) {
        int nameBytes = PathSpec.findAttributeUpsertPathBytes(buffer, offset, length);
        int nameOffset = offset + PathSpec.MUTATION_PREFIX_BYTES;
        if (nameBytes <= 0 || !isAscii(buffer, nameOffset, offset + length)) {
            return -1;
        }
        if (!Arrays.equals(
                attributeNameBytes, 0, attributeNameBytes.length, buffer, nameOffset, nameOffset + nameBytes)) {
            var name = new String(buffer, nameOffset, nameBytes, US_ASCII);
            if (!AttributePath.isLocalAttribute(name)) {
                return -1;
            }
            attributeName = name;
            attributeNameBytes = name.getBytes(US_ASCII);
        }
        return length - PathSpec.MUTATION_PREFIX_BYTES - nameBytes;
    }

    private static boolean isAscii(byte[] buffer, int fromOffset, int toOffset) {
        int bits = 0;
        for (int offset = fromOffset; offset < toOffset; offset++) {
            bits |= buffer[offset];
        }
        return bits >= 0;
    }
}

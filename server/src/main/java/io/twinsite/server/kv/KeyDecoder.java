package io.twinsite.server.kv;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.server.collection.ManifestSource;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes one connection's keys. After {@link KvFeature#COLLECTIONS}, each starts with a collection ID in LEB128. */
record KeyDecoder(KvSession session, ManifestSource manifests) {
    static final int MALFORMED = -1;

    private static final int MAX_ID_BYTES = 5;

    /** Throws {@link RefusedException} or {@link MalformedDataException} unless the key is valid. */
    Key decodeKey(byte[] field) {
        ByteBuf input = Unpooled.wrappedBuffer(field);
        int idBytes = countIdBytes(input, 0, field.length);
        if (idBytes == MALFORMED) {
            throw new MalformedDataException("key must start with a collection ID: key_bytes=" + field.length);
        }
        CollectionName collection = findCollection(input, 0, idBytes);
        if (collection == null) {
            // The client retries, and another node may have given it the ID of a new collection.
            var _ = manifests.refreshManifest();
            throw new RefusedException(
                    KvStatus.UNKNOWN_COLLECTION,
                    "collection does not exist: collection_id=0x%x".formatted(readId(input, 0, idBytes)));
        }
        return new Key(collection, idBytes == 0 ? field : Arrays.copyOfRange(field, idBytes, field.length));
    }

    /** Returns the length of the ID in the key field of {@code length} at {@code index}, or {@link #MALFORMED}. */
    int countIdBytes(ByteBuf input, int index, int length) {
        if (!session.hasFeature(KvFeature.COLLECTIONS)) {
            return 0;
        }
        for (int count = 1; count <= Math.min(length, MAX_ID_BYTES); count++) {
            if (input.getByte(index + count - 1) >= 0) {
                return count;
            }
        }
        return MALFORMED;
    }

    /** Returns null if this node does not know the ID of {@code idBytes} at {@code index}. */
    @Nullable
    CollectionName findCollection(ByteBuf input, int index, int idBytes) {
        long id = readId(input, index, idBytes);
        if (id == CollectionManifest.DEFAULT_ID) {
            return CollectionName.DEFAULT;
        }
        return id > Integer.MAX_VALUE ? null : manifests.getCachedManifest().findCollection((int) id);
    }

    private static long readId(ByteBuf input, int index, int idBytes) {
        long id = 0;
        for (int offset = idBytes - 1; offset >= 0; offset--) {
            id = id << 7 | (input.getByte(index + offset) & 0x7F);
        }
        return id;
    }
}

package io.twinsite.tools.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Looks up and caches the IDs with which one site's keys start. Confined to the client's event loop. */
final class CollectionIds {
    private static final byte[] DEFAULT_ID = {0};

    private final Map<CollectionName, byte[]> encodedIds = new HashMap<>();
    private final Map<CollectionName, CompletableFuture<KvFrame>> lookups = new HashMap<>();

    /** Returns the key field of a request on {@code connection}, or null until {@link #lookUpId} has succeeded. */
    byte @Nullable [] encodeKey(Key key, KvConnection connection) {
        if (!connection.hasCollections()) {
            return key.getCollection().isDefault() ? key.getBytes() : null;
        }
        byte[] id = key.getCollection().isDefault() ? DEFAULT_ID : encodedIds.get(key.getCollection());
        if (id == null) {
            return null;
        }
        byte[] field = Arrays.copyOf(id, id.length + key.getBytes().length);
        System.arraycopy(key.getBytes(), 0, field, id.length, key.getBytes().length);
        return field;
    }

    /** Concurrent callers share one request. */
    CompletableFuture<KvFrame> lookUpId(CollectionName collection, KvConnection connection) {
        CompletableFuture<KvFrame> lookup = lookups.get(collection);
        if (lookup == null) {
            var result = new CompletableFuture<KvFrame>();
            lookups.put(collection, result);
            byte[] path = collection.toString().getBytes(UTF_8);
            KvSession.sendCommand(connection, KvOpcode.GET_COLLECTION_ID, "", path, response -> {
                lookups.remove(collection);
                if (response.partitionOrStatus() == KvStatus.SUCCESS) {
                    var id = new ByteWriter();
                    id.writeVarLong(Integer.toUnsignedLong(
                            ByteBuffer.wrap(response.extras()).getInt(Long.BYTES)));
                    encodedIds.put(collection, id.toByteArray());
                }
                result.complete(response);
            });
            lookup = result;
        }
        return lookup;
    }

    void forgetId(CollectionName collection) {
        encodedIds.remove(collection);
    }
}

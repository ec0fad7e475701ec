package io.twinsite.server.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.CollectionName;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.server.collection.ManifestSource;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Answers the commands with which a client learns the IDs of collections. */
final class CollectionCommands {
    private CollectionCommands() {}

    static boolean isCollectionCommand(int opcode) {
        return opcode == KvOpcode.GET_COLLECTION_ID || opcode == KvOpcode.GET_COLLECTION_MANIFEST;
    }

    /** Validates {@code request}, and returns the action that answers it. */
    static Supplier<CompletableFuture<KvFrame>> decodeCommand(
            KvFrame request, ReplyFactory reply, ManifestSource manifests) {
        if (request.opcode() == KvOpcode.GET_COLLECTION_MANIFEST) {
            return () -> answerAfterRefresh(
                    reply, manifests, manifest -> reply.createJsonResponse(KvStatus.SUCCESS, manifest.toSdkJson()));
        }
        CollectionName collection = parsePath(request);
        CollectionManifest cached = manifests.getCachedManifest();
        return () -> cached.findId(collection) != null
                ? CompletableFuture.completedFuture(describeId(reply, cached, collection))
                : answerAfterRefresh(reply, manifests, manifest -> describeId(reply, manifest, collection));
    }

    private static CompletableFuture<KvFrame> answerAfterRefresh(
            ReplyFactory reply, ManifestSource manifests, Function<CollectionManifest, KvFrame> encoder) {
        return manifests
                .refreshManifest()
                .handle((manifest, failure) -> failure == null
                        ? encoder.apply(manifest)
                        : reply.createError(KvStatus.TEMPORARY_FAILURE, String.valueOf(failure.getMessage())));
    }

    /** An empty name stands for the default one. Older SDKs send the path as the key. */
    private static CollectionName parsePath(KvFrame request) {
        var path = new String(request.value().length > 0 ? request.value() : request.key(), UTF_8);
        return CollectionName.parse((path.startsWith(".") ? CollectionName.DEFAULT_NAME : "")
                + path
                + (path.endsWith(".") ? CollectionName.DEFAULT_NAME : ""));
    }

    private static KvFrame describeId(ReplyFactory reply, CollectionManifest manifest, CollectionName collection) {
        Integer id = manifest.findId(collection);
        if (id == null) {
            return reply.createError(
                    manifest.hasScope(collection.getScope()) ? KvStatus.UNKNOWN_COLLECTION : KvStatus.UNKNOWN_SCOPE,
                    "collection does not exist: collection=" + collection);
        }
        byte[] extras = ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(manifest.getEntryCount())
                .putInt(id)
                .array();
        return reply.createResponse(KvStatus.SUCCESS, 0, extras, KvFrame.NO_BYTES);
    }
}

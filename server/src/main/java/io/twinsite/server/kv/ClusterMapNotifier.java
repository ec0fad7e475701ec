package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.MapRevision;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import java.nio.ByteBuffer;

/**
 * Tracks which cluster map one client has, and gets it a newer one.
 *
 * <p>The Java SDK accepts only a revision in a push, and then fetches the map from a node that may be the failed one.
 * So after a node's failure, the connection's next request is redirected once with the map, even if this node leads its
 * partition (journal/client-protocol.md). After a planned handover, the former leader redirects what has moved.
 */
final class ClusterMapNotifier {
    private static final int REVISION_BYTES = 2 * Long.BYTES;

    private final Channel channel;
    private final KvSession session;
    private final ClusterMapCache cache;
    private final ResponseWriter writer;

    /** The client has this revision or a newer one. It may have fetched that through another connection. */
    private MapRevision clientRevision = MapRevision.NONE;

    private long clientFailoverCount;

    ClusterMapNotifier(Channel channel, KvSession session, ClusterMapCache cache, ResponseWriter writer) {
        this.channel = channel;
        this.session = session;
        this.cache = cache;
        this.writer = writer;
    }

    boolean isRedirectDue() {
        return cache.getFailoverCount() != clientFailoverCount && hasStaleMap();
    }

    /** Answers with the current map, or without a value if the request's extras name a revision that is as new. */
    KvFrame answerMapRequest(KvFrame request, ReplyFactory reply) {
        var extras = ByteBuffer.wrap(request.extras());
        if (extras.hasRemaining() && extras.remaining() != REVISION_BYTES) {
            throw new MalformedDataException("a known revision must have %d bytes: extras_bytes=%d"
                    .formatted(REVISION_BYTES, extras.remaining()));
        }
        byte[] map = takeMap();
        return extras.hasRemaining() && !clientRevision.isNewerThan(new MapRevision(extras.getLong(), extras.getLong()))
                ? reply.createResponse(KvStatus.SUCCESS)
                : reply.createJsonResponse(KvStatus.SUCCESS, map);
    }

    /** Returns a response that makes the client route its request again. It carries each revision only once. */
    KvFrame createRedirect(ReplyFactory reply) {
        return cache.getRevision().isNewerThan(clientRevision)
                ? reply.createJsonResponse(KvStatus.NOT_MY_PARTITION, takeMap())
                : reply.createResponse(KvStatus.NOT_MY_PARTITION);
    }

    /** Pushes the map or its revision, if the client's is older and it has asked for that. */
    void notifyClient() {
        if (!hasStaleMap() || !session.isAuthenticated() || !channel.isWritable()) {
            return;
        }
        if (session.hasFeature(KvFeature.REVISION_PUSH)) {
            sendPush(cache.getRevision(), NO_BYTES);
        } else if (session.hasFeature(KvFeature.CONFIG_PUSH)) {
            byte[] map = takeMap();
            sendPush(clientRevision, map);
        }
    }

    private boolean hasStaleMap() {
        return !clientRevision.equals(MapRevision.NONE) && cache.getRevision().isNewerThan(clientRevision);
    }

    /** Returns the current map, which the caller must send unless the client has it. */
    private byte[] takeMap() {
        ClusterMapCache.EncodedMap map = cache.getMap();
        clientRevision = map.revision();
        clientFailoverCount = map.failoverCount();
        if (!session.isBucketSelected()) {
            return map.globalConfig();
        }
        return session.isUnordered() ? map.bucketConfig() : map.dcpConfig();
    }

    private void sendPush(MapRevision revision, byte[] map) {
        byte[] extras = ByteBuffer.allocate(REVISION_BYTES)
                .putLong(revision.epoch())
                .putLong(revision.counter())
                .array();
        byte[] bucket = session.isBucketSelected() ? session.getBucket().getBytes(UTF_8) : NO_BYTES;
        int datatype = map.length == 0 ? KvFrame.DATATYPE_RAW : KvFrame.DATATYPE_JSON;
        writer.sendFrame(new KvFrame(
                KvMagic.SERVER_PUSH,
                KvOpcode.CLUSTER_CONFIG_CHANGED,
                datatype,
                0,
                0,
                0,
                NO_BYTES,
                extras,
                bucket,
                map));
    }
}

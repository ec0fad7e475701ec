package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.twinsite.model.MapRevision;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.kv.KvFeature;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gets a changed cluster map to one client quickly.
 *
 * <p>The Java SDK accepts only a revision in a push, and then fetches the map from a node that may be the failed one.
 * So the push is repeated, and the connection's next request is redirected once with the map, even if this node leads
 * its partition (journal/client-protocol.md).
 */
final class ClusterMapNotifier {
    /** Collects the many leader changes of one failover into few notifications. */
    static final int COALESCING_MILLIS = 10;

    static final int REPEAT_INTERVAL_MILLIS = 100;
    static final int MAX_PUSH_COUNT = 20;

    private final Channel channel;
    private final KvSession session;
    private final ClusterMapCache cache;
    private final ResponseWriter writer;
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private MapRevision sentRevision = MapRevision.NONE;
    private MapRevision pushedRevision = MapRevision.NONE;
    private int pushCount;
    private boolean redirectDue;

    ClusterMapNotifier(Channel channel, KvSession session, ClusterMapCache cache, ResponseWriter writer) {
        this.channel = channel;
        this.session = session;
        this.cache = cache;
        this.writer = writer;
    }

    /** May be called on any thread. */
    void onMapChanged() {
        scheduleNotification(COALESCING_MILLIS);
    }

    boolean isRedirectDue() {
        return redirectDue;
    }

    /** Returns the current map, which the caller must send. */
    byte[] takeMap() {
        ClusterMapCache.EncodedMap map = cache.getMap();
        sentRevision = map.revision();
        redirectDue = false;
        return session.isBucketSelected() ? map.bucketConfig() : map.globalConfig();
    }

    /** Returns a response that makes the client route its request again. It carries each revision only once. */
    KvFrame createRedirect(ReplyFactory reply) {
        return cache.getRevision().isNewerThan(sentRevision)
                ? reply.createJsonResponse(KvStatus.NOT_MY_PARTITION, takeMap())
                : reply.createResponse(KvStatus.NOT_MY_PARTITION);
    }

    private void scheduleNotification(int delayMillis) {
        if (scheduled.compareAndSet(false, true)) {
            var _ = channel.eventLoop().schedule(this::notifyClient, delayMillis, MILLISECONDS);
        }
    }

    private void notifyClient() {
        scheduled.set(false);
        MapRevision revision = cache.getRevision();
        boolean hasStaleMap = !sentRevision.equals(MapRevision.NONE) && revision.isNewerThan(sentRevision);
        if (!hasStaleMap || !session.isAuthenticated() || !channel.isWritable()) {
            return;
        }
        redirectDue = true;
        if (session.hasFeature(KvFeature.REVISION_PUSH)) {
            pushRevision(revision);
        } else if (session.hasFeature(KvFeature.CONFIG_PUSH)) {
            byte[] map = takeMap();
            sendPush(sentRevision, map);
        }
    }

    private void pushRevision(MapRevision revision) {
        pushCount = revision.equals(pushedRevision) ? pushCount + 1 : 1;
        pushedRevision = revision;
        if (pushCount < MAX_PUSH_COUNT) {
            scheduleNotification(REPEAT_INTERVAL_MILLIS);
        }
        sendPush(revision, NO_BYTES);
    }

    private void sendPush(MapRevision revision, byte[] map) {
        byte[] extras = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(revision.epoch())
                .putLong(revision.counter())
                .array();
        byte[] bucket = session.isBucketSelected() ? ClusterFile.BUCKET.getBytes(UTF_8) : NO_BYTES;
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

package io.twinsite.bench.load;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.twinsite.bench.history.History;
import io.twinsite.bench.history.Operation;
import io.twinsite.bench.history.OperationType;
import io.twinsite.bench.history.Outcome;
import io.twinsite.bench.workload.BodyStamp;
import io.twinsite.bench.workload.DocumentGenerator;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Workload;
import io.twinsite.model.ByteReader;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.tools.Share;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import io.twinsite.tools.kv.ResponseHandler;
import io.twinsite.tools.kv.ServerTimes;
import java.time.Duration;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop's access to both sites. It records every operation in the history before the callback runs. */
public final class Worker {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    /** The default timeout of an SDK's key-value operations. */
    public static final Duration SDK_TIMEOUT = Duration.ofMillis(2_500);

    /** Allows for a write that misses one lock's release and is deferred by the next lock. */
    private static final Duration LOCKED_KEY_TIMEOUT = Duration.ofSeconds(60);

    private final Share share;
    private final EventLoop eventLoop;
    private final KeySpace keys;
    private final SplittableRandom random;
    private final DocumentGenerator documents;
    private final History.Recorder recorder;
    private final BitSet accessedKeys;
    private final KvClient eastClient;
    private final KvClient westClient;

    /** An overloaded shard limits each connection, so these have their own, which the load does not use up. */
    private final Map<Site, KvClient> probeClients = new EnumMap<>(Site.class);

    private Duration timeout = DEFAULT_TIMEOUT;

    Worker(
            Share share,
            EventLoop eventLoop,
            ClusterFile cluster,
            Workload workload,
            SplittableRandom random,
            History history) {
        this.share = share;
        this.eventLoop = eventLoop;
        this.keys = workload.keys();
        this.random = random;
        this.documents = new DocumentGenerator(workload.bodySize(), random.split());
        this.recorder = history.createRecorder();
        this.accessedKeys = new BitSet(keys.getTotalCount());
        this.eastClient = KvClient.connect(eventLoop, cluster, EAST.getName());
        this.westClient = KvClient.connect(eventLoop, cluster, WEST.getName());
        for (Site site : workload.keys().lockedCount() > 0 ? List.of(Site.values()) : List.<Site>of()) {
            probeClients.put(site, KvClient.connect(eventLoop, cluster, site.getName()));
        }
    }

    /** Sets the timeout of the operations that no lock defers, and returns this worker. */
    public Worker setTimeout(Duration newTimeout) {
        timeout = newTimeout;
        return this;
    }

    public KvClient getClient(Site site) {
        return site == EAST ? eastClient : westClient;
    }

    public void readDocument(Site site, int keyIndex, Consumer<Operation> callback) {
        var call = new Call(OperationType.READ, site, keyIndex, callback);
        call.sendRequest(KvRequest.ofGet(call.key));
    }

    /** Like {@link #readDocument}, but the read of a locked key does not compete with the load for its connection's share. */
    void probeDocument(Site site, int keyIndex, TimedCallback callback) {
        var call = new Call(OperationType.READ, site, keyIndex, callback);
        KvClient client = isLockedKey(keyIndex) ? probeClients.getOrDefault(site, getClient(site)) : getClient(site);
        call.sendRequest(client, KvRequest.ofGet(call.key));
    }

    public void readFinalState(Site site, int keyIndex, Consumer<Operation> callback) {
        var call = new Call(OperationType.FINAL_READ, site, keyIndex, callback);
        call.sendRequest(KvRequest.ofGet(call.key));
    }

    public void upsertDocument(Site site, int keyIndex, Consumer<Operation> callback) {
        var call = new Call(OperationType.UPSERT, site, keyIndex, callback);
        call.sendRequest(KvRequest.ofUpsert(call.key, call.generateBody()));
    }

    /** Writes under the CAS or the lock token that {@code read} returned. */
    public void replaceDocument(Operation read, Consumer<Operation> callback) {
        var call = new Call(OperationType.REPLACE, read.site(), read.keyIndex(), callback);
        call.expectedVersion = read.getVersion();
        call.expectedCas = read.cas();
        call.sendRequest(KvRequest.ofReplace(call.key, call.generateBody(), read.cas()));
    }

    public void deleteDocument(Site site, int keyIndex, Consumer<Operation> callback) {
        var call = new Call(OperationType.DELETE, site, keyIndex, callback);
        call.sendRequest(KvRequest.ofRemove(call.key));
    }

    public void lockDocument(Site site, int keyIndex, Duration duration, Consumer<Operation> callback) {
        var call = new Call(OperationType.LOCK, site, keyIndex, callback);
        call.sendRequest(KvRequest.ofLock(call.key, (int) duration.toSeconds()));
    }

    /** Passes whether the release was acknowledged. It reveals no state, so it is not recorded. */
    public void unlockDocument(Operation lock, BiConsumer<Boolean, ServerTimes> callback) {
        var request = KvRequest.ofUnlock(Key.of(keys.formatKey(lock.keyIndex())), lock.cas());
        getClient(lock.site()).submitRequest(request, DEFAULT_TIMEOUT, new TimedHandler() {
            @Override
            public void onResponse(KvFrame response) {
                callback.accept(response.partitionOrStatus() == KvStatus.SUCCESS, getTimes(System.nanoTime()));
            }
        });
    }

    Share getShare() {
        return share;
    }

    KeySpace getKeys() {
        return keys;
    }

    int computePartition(Site site, int keyIndex) {
        return Key.of(keys.formatKey(keyIndex))
                .getPartition(getClient(site).getClusterMap().leaderIndexes().length);
    }

    /** Returns, for each partition, a key that only markers from {@code site} write. */
    public Map<Integer, Integer> findMarkerIndexes(Site site) {
        var indexByPartition = new HashMap<Integer, Integer>();
        int partitionCount = getClient(site).getClusterMap().leaderIndexes().length;
        for (int rank = 0; indexByPartition.size() < partitionCount; rank++) {
            int keyIndex = keys.getMarkerIndex(site, rank);
            indexByPartition.putIfAbsent(computePartition(site, keyIndex), keyIndex);
        }
        return indexByPartition;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    SplittableRandom splitRandom() {
        return random.split();
    }

    void scheduleTask(long delayNanos, Runnable task) {
        var _ = eventLoop.schedule(task, delayNanos, NANOSECONDS);
    }

    BitSet copyAccessedKeys() {
        return (BitSet) accessedKeys.clone();
    }

    void flushHistory() {
        recorder.flush();
    }

    void closeClients() {
        eastClient.close();
        westClient.close();
        probeClients.values().forEach(KvClient::close);
    }

    private boolean isLockedKey(int keyIndex) {
        return keyIndex >= keys.getLockedIndex(0);
    }

    /** Keeps the times of a request's last attempt. */
    private abstract static class TimedHandler implements ResponseHandler {
        long startNanos = System.nanoTime();
        private @Nullable ServerTimes serverTimes;

        @Override
        public boolean requestsServerTimes() {
            return true;
        }

        @Override
        public void onAttempt() {
            startNanos = System.nanoTime();
            serverTimes = null;
        }

        @Override
        public void onServerTimes(ServerTimes times) {
            serverTimes = times;
        }

        ServerTimes getTimes(long endNanos) {
            return serverTimes != null ? serverTimes : TimedCallback.createClientTimes(startNanos, endNanos);
        }
    }

    private final class Call extends TimedHandler {
        private final OperationType type;
        private final Site site;
        private final int keyIndex;
        private final Key key;
        private final Consumer<Operation> callback;
        private long bodyId = Operation.NO_BODY;
        private Version expectedVersion = Version.NONE;
        private long expectedCas;

        Call(OperationType type, Site site, int keyIndex, Consumer<Operation> callback) {
            this.type = type;
            this.site = site;
            this.keyIndex = keyIndex;
            this.key = Key.of(keys.formatKey(keyIndex));
            this.callback = callback;
        }

        byte[] generateBody() {
            // Not seeded, so that two runs with one seed on the same keys never share an ID.
            bodyId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
            return documents.generateBody(key, bodyId);
        }

        void sendRequest(KvRequest request) {
            sendRequest(getClient(site), request);
        }

        void sendRequest(KvClient client, KvRequest request) {
            accessedKeys.set(keyIndex);
            boolean isDeferrable = isLockedKey(keyIndex) && type != OperationType.READ;
            client.submitRequest(request, isDeferrable ? LOCKED_KEY_TIMEOUT : timeout, this);
        }

        @Override
        public boolean requestsServerTimes() {
            // The lag is measured at the client, with reads that take the nodes' usual path.
            return callback instanceof TimedCallback && isLockedKey(keyIndex);
        }

        @Override
        public void onResponse(KvFrame response) {
            int status = response.partitionOrStatus();
            if (status == KvStatus.SUCCESS && !type.isWrite()) {
                bodyId = BodyStamp.readBodyId(key, response.value());
            }
            var operation = new Operation(
                    keyIndex,
                    type,
                    site,
                    classifyStatus(status),
                    startNanos,
                    System.nanoTime(),
                    readVector(response.extras()),
                    status == KvStatus.EXISTS ? expectedCas : response.cas(),
                    bodyId,
                    expectedVersion);
            recorder.recordOperation(operation);
            if (callback instanceof TimedCallback timed) {
                timed.listener().accept(operation, getTimes(operation.endNanos()));
            } else {
                callback.accept(operation);
            }
        }

        private Outcome classifyStatus(int status) {
            return switch (status) {
                case KvStatus.SUCCESS -> Outcome.SUCCEEDED;
                case KvStatus.NOT_FOUND ->
                    type.isWrite() || type == OperationType.LOCK ? Outcome.NOT_FOUND : Outcome.SUCCEEDED;
                case KvStatus.EXISTS -> type == OperationType.REPLACE ? Outcome.CAS_MISMATCH : Outcome.LOST_TO_HOLDER;
                case KvStatus.AMBIGUOUS -> Outcome.INDETERMINATE;
                default -> Outcome.REFUSED;
            };
        }

        private static VersionVector readVector(byte[] extras) {
            int vectorBytes = 2 * Long.BYTES;
            return extras.length < vectorBytes
                    ? VersionVector.EMPTY
                    : VersionVector.readFrom(new ByteReader(extras, extras.length - vectorBytes, vectorBytes));
        }
    }
}

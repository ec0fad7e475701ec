package io.twinsite.simulation.workload;

import io.twinsite.model.CollectionName;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.shard.StoreSettings;
import io.twinsite.simulation.cluster.Scheduler;
import io.twinsite.simulation.cluster.SimulatedCluster;
import io.twinsite.simulation.cluster.SimulatedWallClock;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Sends reads, writes, deletes, imports and locks for a few shared keys to both sites. Every put has a unique body. */
public final class Workload {
    private static final int CLIENTS_PER_SITE = 3;
    private static final int TRANSACTION_CODE_COUNT = 18;
    private static final int MAX_PADDING_BYTES = 12_000;
    private static final int MAX_LARGE_PADDING_BYTES = 1 << 20;

    /** Each fragment takes a commit, so no body may have more than the largest has under the default settings. */
    private static final int MAX_FRAGMENT_COUNT = Limits.MAX_BODY_BYTES / StoreSettings.DEFAULTS.entryFragmentBytes();

    private static final int LARGE_WRITE_COUNT = 4;
    private static final int FLOOD_REQUEST_COUNT = 2_400;
    private static final Duration FLOOD_DURATION = Duration.ofMillis(1_200);
    private static final Duration MAX_BURST_DELAY = Duration.ofSeconds(14);
    private static final List<Duration> MAX_SOURCE_AGES =
            List.of(Duration.ofMillis(20), Duration.ofSeconds(2), Duration.ofDays(30));
    private static final String BODY_PREFIX =
            "state=IN_TRANSIT origin=Rotterdam destination=Chicago carrier=Vireo write=";

    private final Scheduler scheduler;
    private final List<SimulatedClient> clients = new ArrayList<>();
    private final List<Key> keys;
    private final List<Integer> transactionCodes;
    private final Duration maxInterval;
    private final Duration maxLockDuration;
    private final int maxLargePaddingBytes;
    private int bodyCount;
    private int remainingProbeCount;
    private boolean isStopped;
    private boolean isBurstSuspended;
    private @Nullable Runnable dueBurst;
    private @Nullable ExpiryMix expiryMix;
    private double migrationProbability;

    public Workload(SimulatedCluster cluster, OperationListener listener) {
        scheduler = cluster.getScheduler();
        maxLargePaddingBytes = Math.min(
                MAX_LARGE_PADDING_BYTES,
                MAX_FRAGMENT_COUNT * cluster.getSettings().store().entryFragmentBytes());
        for (var site : Site.values()) {
            for (int count = 0; count < CLIENTS_PER_SITE; count++) {
                clients.add(new SimulatedClient(cluster, site, listener));
            }
        }
        int partitionCount = cluster.getSettings().partitionCount();
        keys = createKeys(partitionCount * scheduler.pickElement(List.of(3, 8, 24)), partitionCount);
        // A short list gives a narrow mix, such as one in which a deposed leader gets no write to block on.
        transactionCodes = scheduler
                .getRandom()
                .ints(scheduler.pickElement(List.of(2, 6, 64, 64)), 0, TRANSACTION_CODE_COUNT)
                .boxed()
                .toList();
        maxInterval = Duration.ofMillis(scheduler.pickElement(List.of(15, 40, 100, 400)))
                .dividedBy(Math.ceilDiv(partitionCount, 4));
        maxLockDuration = Duration.ofMillis(
                scheduler.pickElement(List.of(100, 100, 1000, 1000, 3000, 3000, Limits.MAX_LOCK_MILLIS)));
    }

    /** A quarter of the keys share a collection, and a quarter differ from a hotter key only in their collection. */
    private static List<Key> createKeys(int keyCount, int partitionCount) {
        var hottestKeyByPartition = new TreeMap<Integer, Key>();
        var keys = new ArrayList<Key>();
        for (int index = 0; index < keyCount; index++) {
            Key key = Key.of("pallet-" + index);
            Key hottestKey = hottestKeyByPartition.computeIfAbsent(key.getPartition(partitionCount), _ -> key);
            keys.add(
                    switch (index % 4) {
                        case 1 -> new Key(CollectionName.parse("pallets"), key.getBytes());
                        case 3 -> new Key(CollectionName.of("fleet", "c" + index), hottestKey.getBytes());
                        default -> key;
                    });
        }
        return keys;
    }

    /** Adds the requests that distinguish {@code profile}, at a random time. */
    public void scheduleBurst(Profile profile) {
        switch (profile) {
            case LIGHT -> {}
            case OVERLOAD -> scheduler.scheduleWithin(MAX_BURST_DELAY, () -> startBurst(this::startFlood));
            case LARGE_BODIES -> scheduler.scheduleWithin(MAX_BURST_DELAY, () -> startBurst(this::sendLargeWrites));
        }
    }

    /** Runs {@code action}. A burst that becomes due meanwhile starts when it returns. */
    public void runWithoutBurst(Runnable action) {
        isBurstSuspended = true;
        action.run();
        isBurstSuspended = false;
        if (dueBurst != null) {
            scheduler.scheduleAfter(0, dueBurst);
            dueBurst = null;
        }
    }

    /** Adds touches, and gives writes expiry times. */
    public void enableExpiry() {
        expiryMix = new ExpiryMix(scheduler, scheduler.pickElement(List.of(0.1, 0.5, 0.9)));
    }

    /** Adds writes that keep a source timestamp (rule 13). */
    public void enableMigration() {
        migrationProbability = scheduler.pickElement(List.of(0.1, 0.5, 0.9));
    }

    /** From now on, the run fails unless each request reaches a leader within the timeout of the SDKs. */
    public void enableRetries() {
        clients.forEach(SimulatedClient::enableRetries);
    }

    public void startRequests() {
        if (!isStopped) {
            // Low indexes are hot and conflict; high ones are cold, so their tombstones get purged.
            var random = scheduler.getRandom();
            startTransaction(scheduler.pickElement(clients), keys.get(random.nextInt(1 + random.nextInt(keys.size()))));
            scheduler.scheduleWithin(maxInterval, this::startRequests);
        }
    }

    public void stopRequests() {
        isStopped = true;
    }

    /** Writes to each partition that has a key, from every client, and retries until each write is acknowledged. */
    public void startProbes(int partitionCount) {
        var keysByPartition = new TreeMap<Integer, Key>();
        keys.forEach(key -> keysByPartition.put(key.getPartition(partitionCount), key));
        startProbes(List.copyOf(keysByPartition.values()));
    }

    /** Writes each of {@code probeKeys} from every client, and retries until each write is acknowledged. */
    public void startProbes(List<Key> probeKeys) {
        for (var key : probeKeys) {
            clients.forEach(client -> new Probe(client, key).sendUntilAcknowledged());
        }
    }

    /** Returns whether every request was answered and every probe acknowledged. */
    public boolean isIdle() {
        return clients.stream()
                        .filter(SimulatedClient::hasPendingRequests)
                        .toList()
                        .isEmpty()
                && remainingProbeCount == 0;
    }

    private void startBurst(Runnable burst) {
        if (isBurstSuspended) {
            dueBurst = burst;
        } else {
            burst.run();
        }
    }

    private void startFlood() {
        var client = scheduler.pickElement(clients);
        for (int count = 0; count < FLOOD_REQUEST_COUNT; count++) {
            scheduler.scheduleWithin(FLOOD_DURATION, () -> startTransaction(client, scheduler.pickElement(keys)));
        }
    }

    private void sendLargeWrites() {
        var client = scheduler.pickElement(clients);
        for (int count = 0; count < LARGE_WRITE_COUNT; count++) {
            var put = createPut(scheduler.getRandom().nextInt(maxLargePaddingBytes / 4, maxLargePaddingBytes));
            client.sendRequest(
                    new Request.Write(keys.get(scheduler.getRandom().nextInt(2)), put, Condition.NONE),
                    response ->
                            scheduler.addCoverage("store.large_writes", response instanceof Response.Written ? 1 : 0));
        }
    }

    private void startTransaction(SimulatedClient client, Key key) {
        if (expiryMix != null && scheduler.drawBoolean(expiryMix.probability() / 8)) {
            client.sendRequest(expiryMix.createTouch(key), _ -> {});
            return;
        }
        if (migrationProbability > 0 && scheduler.drawBoolean(migrationProbability)) {
            sendMigration(client, key);
            return;
        }
        switch (scheduler.pickElement(transactionCodes)) {
            case 0, 1 -> client.sendRequest(Request.Get.ofContent(key), _ -> {});
            case 2, 3 -> client.sendRequest(new Request.Get(key, true), _ -> {});
            case 4 ->
                sendWrite(
                        client,
                        key,
                        createUpdate(),
                        scheduler.pickElement(List.of(Condition.ABSENT, Condition.EXISTS)));
            case 5, 6 -> updateAfterRead(client, key, _ -> createUpdate());
            case 7 ->
                updateAfterRead(
                        client,
                        key,
                        document -> createEdit(
                                "_import",
                                scheduler.getRandom().nextBoolean()
                                        ? document.content().body()
                                        : null));
            case 8 ->
                sendWrite(
                        client,
                        key,
                        createEdit(scheduler.pickElement(List.of("_import", "route")), null),
                        Condition.EXISTS);
            case 9 -> lockDocument(client, key);
            case 10, 11 -> updateFromTwoClients(client, key);
            default -> sendWrite(client, key, createUpdate(), Condition.NONE);
        }
    }

    /** Sometimes repeats the timestamp at the other site, with another body so that the checkers can tell the attempts apart. */
    private void sendMigration(SimulatedClient client, Key key) {
        long ageNanos = scheduler
                .getRandom()
                .nextLong(scheduler.pickElement(MAX_SOURCE_AGES).toNanos());
        long timestamp = SimulatedWallClock.toTrueWallNanos(scheduler.getNowNanos()) - ageNanos;
        var condition = Condition.ofMigration(timestamp, /* overridesPurges= */ scheduler.drawBoolean(0.2));
        sendWrite(client, key, createUpdate(), condition);
        if (scheduler.drawBoolean(0.2)) {
            SimulatedClient otherClient = scheduler.pickElement(clients.stream()
                    .filter(other -> other.getSite() != client.getSite())
                    .toList());
            sendWrite(otherClient, key, createUpdate(), condition);
        }
    }

    private void updateAfterRead(SimulatedClient client, Key key, Function<Document, Update> updateFactory) {
        client.sendRequest(new Request.Get(key, true), response -> {
            if (response instanceof Response.Found found) {
                sendWrite(client, key, updateFactory.apply(found.document()), Condition.ofCas(found.getVisibleCas()));
            }
        });
    }

    /** The second client may still route to a deposed leader, which does not know the CAS of the first one's write. */
    private void updateFromTwoClients(SimulatedClient client, Key key) {
        var nextClient = scheduler.pickElement(clients.stream()
                .filter(other -> other != client && other.getSite() == client.getSite())
                .toList());
        client.sendRequest(new Request.Write(key, createPut(), Condition.NONE), response -> {
            if (response instanceof Response.Written written) {
                sendWrite(nextClient, key, createUpdate(), Condition.ofCas(written.cas()));
            }
        });
    }

    private void lockDocument(SimulatedClient client, Key key) {
        long durationMillis = 1 + scheduler.getRandom().nextLong(maxLockDuration.toMillis());
        client.sendRequest(new Request.Lock(key, durationMillis), response -> {
            if (response instanceof Response.LockGranted granted) {
                scheduler.scheduleWithin(
                        Duration.ofMillis(durationMillis * 3 / 2), () -> releaseLock(client, key, granted.token()));
            }
        });
    }

    private void releaseLock(SimulatedClient client, Key key, long token) {
        if (isStopped) {
            return;
        }
        if (scheduler.drawBoolean(0.5)) {
            sendWrite(client, key, createUpdate(), Condition.ofCas(token));
        } else {
            client.sendRequest(new Request.Unlock(key, token), _ -> {});
        }
        if (scheduler.drawBoolean(0.3)) {
            lockDocument(client, key);
        }
    }

    private void sendWrite(SimulatedClient client, Key key, Update update, Condition condition) {
        if (!isStopped) {
            boolean replyWhenQueued = condition.equals(Condition.NONE) && scheduler.drawBoolean(0.3);
            var write = new Request.Write(key, update, condition, replyWhenQueued);
            client.sendRequest(expiryMix == null ? write : expiryMix.addExpiry(write), _ -> {});
        }
    }

    private Update createUpdate() {
        return scheduler.drawBoolean(0.25) ? new Update.Delete() : createPut();
    }

    private Update createPut() {
        return createPut(scheduler.drawBoolean(0.02) ? scheduler.getRandom().nextInt(MAX_PADDING_BYTES) : 0);
    }

    private Update createPut(int paddingBytes) {
        String padding = " ".repeat(paddingBytes);
        return new Update.Put(0, (BODY_PREFIX + ++bodyCount + padding).getBytes(StandardCharsets.UTF_8));
    }

    private Update createEdit(String attributeName, byte @Nullable [] body) {
        return new Update.Edit(List.of(AttributeEdit.ofUpsert(attributeName, Integer.toString(bodyCount))), body);
    }

    private final class Probe {
        private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

        private final SimulatedClient client;
        private final Key key;
        private boolean isAcknowledged;

        Probe(SimulatedClient client, Key key) {
            this.client = client;
            this.key = key;
            remainingProbeCount++;
        }

        void sendUntilAcknowledged() {
            if (isAcknowledged) {
                remainingProbeCount--;
                return;
            }
            client.sendRequest(
                    new Request.Write(key, createPut(), Condition.NONE),
                    response -> isAcknowledged |= response instanceof Response.Written);
            scheduler.scheduleAfter(RETRY_INTERVAL.toNanos(), this::sendUntilAcknowledged);
        }
    }
}

package io.twinsite.tools.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.couchbase.client.dcp.Client;
import com.couchbase.client.dcp.highlevel.CollectionCreated;
import com.couchbase.client.dcp.highlevel.DatabaseChangeListener;
import com.couchbase.client.dcp.highlevel.Deletion;
import com.couchbase.client.dcp.highlevel.DocumentChange;
import com.couchbase.client.dcp.highlevel.Mutation;
import com.couchbase.client.dcp.highlevel.Rollback;
import com.couchbase.client.dcp.highlevel.SeqnoAdvanced;
import com.couchbase.client.dcp.highlevel.StreamFailure;
import io.twinsite.model.Attributes;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.CollectionClient;
import io.twinsite.tools.kv.KvClient;
import io.twinsite.tools.kv.KvRequest;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/** Sends the source's changes to the target. It acknowledges each once it is committed, so DCP's window bounds its memory. */
final class ChangeCopier implements DatabaseChangeListener {
    /** Exceeds the longest time that a write is deferred by a lock. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

    private static final int MAX_REQUEST_COUNT = 4096;

    /** Has the store's own collections, in Couchbase and in Twinsite. */
    static final String SYSTEM_SCOPE = "_system";

    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    private final Client source;
    private final KvClient target;
    private final CollectionClient collections;
    private final CopiedOffsets offsets;
    private final MigrationSettings settings;
    private final Semaphore requestPermits = new Semaphore(MAX_REQUEST_COUNT);
    private final AtomicLong copiedCount = new AtomicLong();
    private final AtomicLong skippedCount = new AtomicLong();
    private final AtomicReference<ToolException> failure = new AtomicReference<>();
    private volatile long lastWriteNanos = System.nanoTime();

    ChangeCopier(
            Client source,
            KvClient target,
            CollectionClient collections,
            CopiedOffsets offsets,
            MigrationSettings settings) {
        this.source = source;
        this.target = target;
        this.collections = collections;
        this.offsets = offsets;
        this.settings = settings;
    }

    long getCopiedCount() {
        return copiedCount.get();
    }

    long getSkippedCount() {
        return skippedCount.get();
    }

    /** Returns when a change other than an expiration last arrived or was copied, or else when this copier started. */
    long getLastWriteNanos() {
        return lastWriteNanos;
    }

    /** Throws the first failure, after which no change is sent. */
    void requireNoFailure() {
        ToolException exception = failure.get();
        if (exception != null) {
            throw exception;
        }
    }

    /** Stops if the source has ever rolled back, unless the settings accept that. */
    void checkRollbacks() {
        List<Integer> partitions = offsets.getRolledBackPartitions();
        if (!partitions.isEmpty() && !settings.acceptsRollbacks()) {
            stopCopying(new ToolException(
                    "the source rolled back, so the target may hold documents and versions that the source lacks; migrate"
                            + " into an empty cluster, or pass --accept-rollbacks: partitions=" + partitions));
        }
    }

    void stopCopying(ToolException reason) {
        failure.compareAndSet(null, reason);
    }

    @Override
    public void onMutation(Mutation mutation) {
        copyChange(mutation);
    }

    @Override
    public void onDeletion(Deletion deletion) {
        copyChange(deletion);
    }

    @Override
    public void onSeqnoAdvanced(SeqnoAdvanced advance) {
        offsets.addChange(advance.getVbucket(), advance.getOffset()).run();
    }

    /** Creates the collection even if it stays empty. One that has been dropped since is not in the manifest. */
    @Override
    public void onCollectionCreated(CollectionCreated event) {
        var info = source.sessionState()
                .get(event.getVbucket())
                .getCollectionsManifest()
                .getCollection(event.getCollectionId());
        if (info != null && !info.scope().name().equals(SYSTEM_SCOPE)) {
            collections.createIfAbsent(CollectionName.of(info.scope().name(), info.name()));
        }
    }

    @Override
    public void onRollback(Rollback rollback) {
        int partition = rollback.getVbucket();
        offsets.recordRollback(partition);
        checkRollbacks();
        if (settings.acceptsRollbacks()) {
            // From the requested sequence, the source would not repeat the versions that the lost changes had replaced.
            new Rollback(source, partition, 0, cause -> onFailure(new StreamFailure(partition, cause))).resume();
        }
    }

    @Override
    public void onFailure(StreamFailure streamFailure) {
        stopCopying(
                new ToolException("the source's stream failed; run the command again to resume: partition=%d, cause=%s"
                        .formatted(streamFailure.getVbucket(), streamFailure.getCause())));
    }

    private void copyChange(DocumentChange change) {
        Runnable completion = offsets.addChange(change.getVbucket(), change.getOffset());
        recordActivity(change);
        try {
            if (failure.get() != null) {
                return;
            }
            // The client decodes keys as UTF-8, and replaces other bytes.
            boolean isKeyAltered = change.getKey().indexOf(REPLACEMENT_CHARACTER) >= 0;
            if (change.getCollection().scope().name().equals(SYSTEM_SCOPE) || (isKeyAltered && !change.isMutation())) {
                finishChange(change, completion, skippedCount);
                return;
            }
            if (isKeyAltered) {
                throw new ToolException("the key is not UTF-8 text; move the document to another key");
            }
            KvRequest request = createRequest(change);
            collections.createIfAbsent(request.key().getCollection());
            requestPermits.acquireUninterruptibly();
            sendRequest(request, change, completion);
        } catch (RuntimeException exception) {
            reportFailure(change, String.valueOf(exception.getMessage()));
        }
    }

    private KvRequest createRequest(DocumentChange change) {
        var collection = CollectionName.of(
                change.getCollection().scope().name(), change.getCollection().name());
        Key key = Key.of(collection, change.getKey());
        long sourceTimestamp = SourceTimestamps.selectTimestamp(change);
        long timestamp = offsets.limitTimestamp(
                sourceTimestamp, change.getVbucket(), change.getOffset().getSeqno());
        if (!(change instanceof Mutation mutation)) {
            return KvRequest.ofMigration(key, null, timestamp);
        }
        var attributes = new TreeMap<>(change.getXattrs());
        attributes.keySet().removeIf(Attributes::isLocalName);
        long expiryMillis = TimeUnit.SECONDS.toMillis(Integer.toUnsignedLong(mutation.getExpiry()));
        var content = new Content(
                mutation.getFlagsAsInt(),
                Content.RAW,
                change.getContent(),
                Attributes.fromMap(attributes),
                expiryMillis);
        // An override would date the copy above the key's later changes if those are limited too.
        return KvRequest.ofMigration(
                key, content, timestamp, settings.overridesPurges() && timestamp == sourceTimestamp);
    }

    private void sendRequest(KvRequest request, DocumentChange change, Runnable completion) {
        target.submitRequest(request, REQUEST_TIMEOUT, response -> {
            int status = response.partitionOrStatus();
            if ((status == KvStatus.AMBIGUOUS || status == KvStatus.TEMPORARY_FAILURE) && failure.get() == null) {
                sendRequest(request, change, completion);
                return;
            }
            requestPermits.release();
            if (status == KvStatus.SUCCESS) {
                finishChange(change, completion, copiedCount);
            } else if (status == KvStatus.NOT_NEWER || (status == KvStatus.BELOW_PURGE_FLOOR && !change.isMutation())) {
                finishChange(change, completion, skippedCount);
            } else {
                reportFailure(change, describeRefusal(response));
            }
        });
    }

    private void finishChange(DocumentChange change, Runnable completion, AtomicLong counter) {
        recordActivity(change);
        counter.incrementAndGet();
        completion.run();
        change.flowControlAck();
    }

    private void recordActivity(DocumentChange change) {
        if (!SourceTimestamps.isExpiration(change)) {
            lastWriteNanos = System.nanoTime();
        }
    }

    private void reportFailure(DocumentChange change, String cause) {
        stopCopying(new ToolException(
                "cannot copy a document: key=%s, cause=%s".formatted(change.getQualifiedKey(), cause)));
    }

    private static String describeRefusal(KvFrame response) {
        return switch (response.partitionOrStatus()) {
            case KvStatus.BELOW_PURGE_FLOOR ->
                "the target has purged newer tombstones, and cannot tell whether one was of this key; pass"
                        + " --override-purges if no application has deleted the source's documents at the target,"
                        + " and start without the checkpoint if it has recorded a safe switch";
            case KvStatus.UNKNOWN_COMMAND -> "the target's release does not support migration";
            default -> "status 0x%02x, %s".formatted(response.partitionOrStatus(), new String(response.value(), UTF_8));
        };
    }
}

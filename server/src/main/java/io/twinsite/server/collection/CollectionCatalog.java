package io.twinsite.server.collection;

import io.twinsite.files.AtomicFiles;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.CollectionName;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.Gateways;
import io.twinsite.server.gateway.Procedure;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.peer.RpcException;
import io.twinsite.server.task.PeriodicTask;
import io.twinsite.shard.peer.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of its site's manifest. It is also kept in a file, so that known collections stay usable while the
 * manifest's partition is unavailable.
 */
public final class CollectionCatalog implements ManifestSource {
    /** The limit at creation. Two sites that create during a link cut can together reach twice as many. */
    public static final int MAX_ENTRY_COUNT = 2000;

    private static final Logger LOG = LoggerFactory.getLogger(CollectionCatalog.class);
    private static final String FILE_NAME = "collections.json";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final Duration NOTIFICATION_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(30);

    private final NodeServices services;
    private final ManifestStore store;
    private final Path file;
    private final int partition;
    private final Procedure<Boolean, Integer> refreshProcedure;
    private final Semaphore updatePermit = new Semaphore(1, /* fair= */ true);
    private final AtomicReference<@Nullable CompletableFuture<CollectionManifest>> nextRefresh =
            new AtomicReference<>();
    private volatile CollectionManifest manifest = CollectionManifest.EMPTY;
    private volatile boolean hasReadManifest;

    public CollectionCatalog(NodeServices services, Gateways gateways) {
        this.services = services;
        store = new ManifestStore(services.self().site(), gateways.documents()::executeRequest);
        file = services.config().dataDirectory().resolve(FILE_NAME);
        partition = gateways.router().getPartition(CollectionManifest.getKey(store.site()));
        refreshProcedure = new Procedure<>(
                services,
                "collections.refresh",
                Boolean.class,
                Integer.class,
                _ -> Blocking.awaitResult(refreshManifest()).getEntryCount());
        try {
            manifest = Files.exists(file) ? CollectionManifest.fromBytes(Files.readAllBytes(file)) : manifest;
        } catch (IOException | RuntimeException exception) {
            LOG.warn("the collections will be read from the site: file={}, cause={}", file, exception.toString());
        }
    }

    /** Reads the manifest once. The leader of its partition keeps looking for the other site's new entries. */
    public void startPolling() {
        var task = new PeriodicTask(this::pollManifest);
        Thread.startVirtualThread(() -> {
            while (true) {
                Blocking.sleepFor(POLL_INTERVAL);
                task.run();
            }
        });
    }

    @Override
    public CollectionManifest getCachedManifest() {
        return manifest;
    }

    /** Callers share the next read, so at most one runs and one waits. */
    @Override
    public CompletableFuture<CollectionManifest> refreshManifest() {
        var refresh = new CompletableFuture<CollectionManifest>();
        CompletableFuture<CollectionManifest> waitingRefresh = nextRefresh.compareAndExchange(null, refresh);
        if (waitingRefresh != null) {
            return waitingRefresh;
        }
        return refresh.completeAsync(
                () -> {
                    updatePermit.acquireUninterruptibly();
                    nextRefresh.set(null);
                    return updateAndRelease(UnaryOperator.identity());
                },
                Thread::startVirtualThread);
    }

    /** Throws {@link ApiException} unless the site has {@code collection}. */
    public void requireCollection(CollectionName collection) {
        if (manifest.findId(collection) == null
                && Blocking.awaitResult(refreshManifest()).findId(collection) == null) {
            throw new ApiException(
                    ProblemCode.UNKNOWN_COLLECTION, "collection does not exist: collection=" + collection);
        }
    }

    /** Durably replaces the manifest with the result of {@code change}, which only appends and may run more than once. */
    public CollectionManifest extendManifest(UnaryOperator<CollectionManifest> change) {
        if (!Blocking.acquirePermits(updatePermit, 1, UPDATE_TIMEOUT)) {
            throw new ApiException(ProblemCode.UNAVAILABLE, "earlier changes to the collections have not completed");
        }
        return updateAndRelease(current -> {
            CollectionManifest changed = change.apply(current);
            if (changed.getEntryCount() > Math.max(MAX_ENTRY_COUNT, current.getEntryCount())) {
                throw ApiException.ofInvalidRequest("too many scopes and collections: count=%d, limit=%d"
                        .formatted(changed.getEntryCount(), MAX_ENTRY_COUNT));
            }
            return changed;
        });
    }

    private CollectionManifest updateAndRelease(UnaryOperator<CollectionManifest> change) {
        ManifestStore.Result result;
        try {
            result = store.updateManifest(manifest, change);
            adoptManifest(result.manifest());
        } finally {
            updatePermit.release();
        }
        if (result.wasWritten()) {
            var _ = Blocking.mapConcurrently(services.members().getNodeIds(store.site()), this::notifyNode);
        }
        return result.manifest();
    }

    private void adoptManifest(CollectionManifest newManifest) {
        boolean hasNewEntries = newManifest.getEntryCount() > manifest.getEntryCount();
        manifest = newManifest;
        hasReadManifest = true;
        try {
            if (hasNewEntries) {
                AtomicFiles.writeText(file, new String(newManifest.toBytes(), StandardCharsets.UTF_8));
            }
        } catch (IOException | UncheckedIOException exception) {
            LOG.warn("cannot store this node's copy of the collections: file={}, cause={}", file, exception.toString());
        }
    }

    // A node that misses this reads the manifest when a request names an unknown collection.
    private boolean notifyNode(NodeId node) {
        try {
            return node.equals(services.self()) || refreshProcedure.callNode(node, true, NOTIFICATION_TIMEOUT) > 0;
        } catch (RpcException _) {
            return false;
        }
    }

    private void pollManifest() {
        boolean isLeader = services.leaders().getLeader(store.site(), partition)
                == services.self().number();
        if ((isLeader || !hasReadManifest)
                && services.storage().getClusterVersion().isActive(ClusterVersion.COLLECTIONS)) {
            try {
                var _ = Blocking.awaitResult(refreshManifest());
            } catch (ApiException unavailable) {
                LOG.debug("will retry: {}", unavailable.getDetail());
            }
        }
    }
}

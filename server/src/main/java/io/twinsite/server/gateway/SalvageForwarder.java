package io.twinsite.server.gateway;

import io.twinsite.model.Key;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.recovery.salvage.WriteOrder;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.node.PendingSalvageFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the items of this node's discarded replicas to their partitions' leaders, and deletes each completed file. */
public final class SalvageForwarder {
    private static final Logger LOG = LoggerFactory.getLogger(SalvageForwarder.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_BATCH_ITEM_COUNT = 32;
    private static final int MAX_BATCH_BYTES = 256 << 10;

    private final NodeServices services;
    private final LeaderRouter router;
    private final ReinsertionGateway reinsertions;
    private final Map<PendingSalvageFile, Transfer> transfers = new HashMap<>();

    public SalvageForwarder(NodeServices services, Gateways gateways) {
        this.services = services;
        this.router = gateways.router();
        this.reinsertions = gateways.reinsertions();
    }

    public void startForwarding() {
        Thread.ofPlatform().name("salvage-forwarder").daemon().start(() -> {
            while (true) {
                Blocking.sleepFor(POLL_INTERVAL);
                services.storage().getSalvage().listPendingFiles().forEach(this::forwardFile);
            }
        });
    }

    private void forwardFile(PendingSalvageFile file) {
        Transfer transfer = transfers.computeIfAbsent(file, Transfer::new);
        try {
            if (transfer.sendRemainingItems()) {
                file.deleteFile();
                transfers.remove(file);
                LOG.info(
                        "reinserted a discarded replica's items: file={}, item_count={}",
                        file.path(),
                        transfer.committedCount);
            }
        } catch (IOException | RuntimeException failure) {
            if (Long.bitCount(++transfer.failureCount) == 1) {
                services.storage().getSalvage().verifyFile(file);
                LOG.warn(
                        "cannot reinsert a discarded replica's items yet: file={}, cause={}",
                        file.path(),
                        failure.toString());
            }
        }
    }

    /** The progress of one file. After a restart it begins again, which changes no document twice. */
    private final class Transfer {
        private final PendingSalvageFile file;

        /** The members to which {@link #committedCount} refers. */
        private PendingSalvageFile.@Nullable Layout layout;

        private @Nullable Key firstKey;
        private boolean areIntactItemsSent;
        private long committedCount;
        private long visitedCount;
        private long failureCount;

        Transfer(PendingSalvageFile file) {
            this.file = file;
        }

        /** Returns whether the leader has committed every item. Throws after the intact items of a damaged file. */
        boolean sendRemainingItems() throws IOException {
            if (firstKey != null && !reinsertions.isLocalLeaderReady(firstKey)) {
                return false;
            }
            PendingSalvageFile.Layout currentLayout = file.readLayout();
            if (!currentLayout.equals(layout)) {
                restartTransfer(currentLayout);
            }
            if (!areIntactItemsSent && (firstKey == null || sendItems(currentLayout, firstKey))) {
                // A damaged file gets a receipt too, because the operator then moves it away.
                services.storage().getSalvage().recordReinsertion(file);
                areIntactItemsSent = true;
            }
            if (areIntactItemsSent && currentLayout.isDamaged()) {
                throw new IOException(
                        "the file is damaged, and its intact items are reinserted: item_count=" + committedCount);
            }
            return areIntactItemsSent;
        }

        private void restartTransfer(PendingSalvageFile.Layout newLayout) {
            layout = null;
            firstKey = null;
            areIntactItemsSent = false;
            committedCount = 0;
            file.visitItems(newLayout, item -> {
                firstKey = item.getKey();
                return false;
            });
            layout = newLayout;
        }

        /** Returns false if the leader of {@code key} has declined an item. */
        private boolean sendItems(PendingSalvageFile.Layout members, Key key) {
            // The order of the calls matters, because a merge raises the timestamp.
            if (!reinsertions.isLocalLeaderReady(key)) {
                return false;
            }
            var order = new WriteOrder(router.getLocalSite(), reinsertions.fetchReturnedTimestamp(key));
            file.visitItems(members, item -> {
                order.registerItem(item);
                return true;
            });
            var batch = new ArrayList<SalvagedItem>();
            visitedCount = 0;
            return file.visitItems(members, item -> addItem(batch, order.annotateItem(item))) && sendBatch(batch);
        }

        private boolean addItem(List<SalvagedItem> batch, SalvagedItem item) {
            if (++visitedCount > committedCount) {
                batch.add(item);
            }
            boolean isFull = batch.size() == MAX_BATCH_ITEM_COUNT
                    || batch.stream().mapToLong(SalvagedItem::getSizeBytes).sum() >= MAX_BATCH_BYTES;
            return !isFull || sendBatch(batch);
        }

        private boolean sendBatch(List<SalvagedItem> batch) {
            while (!batch.isEmpty()) {
                int itemCount = reinsertions.reinsertItems(router.getLocalSite(), batch);
                if (itemCount == 0) {
                    return false;
                }
                committedCount += itemCount;
                batch.subList(0, itemCount).clear();
            }
            return true;
        }
    }
}

package io.twinsite.shard.repair;

import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tracks the bodies that one shard has requested from the other site, which may take any time to cross the link.
 *
 * <p>A round sends that site only a probe: a content request for a version that no document has, and whose timestamp
 * numbers the search's next transfer. The reply repeats the version. A connection delivers in order, so that reply shows
 * that no earlier copy is still in transit, and only then is the body requested. Reordering costs a redundant copy.
 */
final class CrossSiteTransfers {
    /** A search for which a request waits may exceed this count. */
    private static final int MAX_TRANSFER_COUNT = 4;
    /** Ends a transfer whose source stays connected, but answers neither the request nor a later probe. */
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private final Map<CopySearch, Transfer> transfersBySearch = new HashMap<>();
    private final Map<CopySearch, Long> requestCountsBySearch = new HashMap<>();

    private record Transfer(NodeId source, long deadlineNanos) {}

    Version getProbeVersion(CopySearch search) {
        return new Version(requestCountsBySearch.getOrDefault(search, 0L) + 1, Site.EAST);
    }

    /** Replaces the search's previous transfer. Returns false if too many others are running. */
    boolean tryStartTransfer(CopySearch search, NodeId source, long nowNanos) {
        endTransfer(search);
        removeExpiredTransfers(nowNanos);
        if (transfersBySearch.size() >= MAX_TRANSFER_COUNT && nowNanos >= search.urgentUntilNanos) {
            return false;
        }
        transfersBySearch.put(search, new Transfer(source, nowNanos + TIMEOUT.toNanos()));
        requestCountsBySearch.merge(search, 1L, Long::sum);
        return true;
    }

    /** Returns whether the replies of {@code source} may be queued behind a body. */
    boolean hasTransfer(NodeId source, long nowNanos) {
        removeExpiredTransfers(nowNanos);
        return transfersBySearch.values().stream()
                .anyMatch(transfer -> transfer.source().equals(source));
    }

    void endTransfer(CopySearch search) {
        transfersBySearch.remove(search);
    }

    void abortTransfers(NodeId source) {
        transfersBySearch.values().removeIf(transfer -> transfer.source().equals(source));
    }

    void removeSearch(CopySearch search) {
        endTransfer(search);
        requestCountsBySearch.remove(search);
    }

    private void removeExpiredTransfers(long nowNanos) {
        transfersBySearch.values().removeIf(transfer -> transfer.deadlineNanos() <= nowNanos);
    }
}

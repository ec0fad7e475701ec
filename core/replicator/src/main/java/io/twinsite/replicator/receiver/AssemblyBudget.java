package io.twinsite.replicator.receiver;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the fragments that a shard holds for all its sessions, from a message's first fragment until its delivery.
 *
 * <p>A fragment cannot wait for memory, because the rest of an older message may follow it on the link. The newest
 * message is dropped instead, and its source sends it again. The oldest one always completes.
 */
final class AssemblyBudget {
    /** Holds a body of the maximum size from each of four sources. */
    private static final long MAX_BYTES = 96 << 20;

    /** A message without a fragment for this long is dropped first, because its source may be gone. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Usage(long sizeBytes, long lastFragmentNanos) {}

    /** In the order of the first fragments. */
    private final SequencedMap<InboundSession, Usage> usageBySession = new LinkedHashMap<>();

    private long usedBytes;

    long getUsedBytes() {
        return usedBytes;
    }

    void addFragment(InboundSession session, int sizeBytes, long nowNanos) {
        Usage usage = usageBySession.get(session);
        usageBySession.put(session, new Usage(sizeBytes + (usage == null ? 0 : usage.sizeBytes()), nowNanos));
        usedBytes += sizeBytes;
    }

    void releaseMessage(InboundSession session) {
        Usage usage = usageBySession.remove(session);
        usedBytes -= usage == null ? 0 : usage.sizeBytes();
    }

    /** Returns the session that must be closed to get within the budget, or null. */
    @Nullable
    InboundSession findSessionToClose(long nowNanos) {
        if (usedBytes <= MAX_BYTES || usageBySession.size() == 1) {
            return null;
        }
        return usageBySession.entrySet().stream()
                .filter(entry -> entry.getKey().isAwaitingFragment()
                        && nowNanos - entry.getValue().lastFragmentNanos() > IDLE_TIMEOUT_NANOS)
                .map(Map.Entry::getKey)
                .reduce((_, newer) -> newer)
                .orElseGet(usageBySession.sequencedKeySet()::getLast);
    }
}

package io.twinsite.recovery.salvage;

import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.partition.api.SalvagedItem;
import java.util.HashMap;
import java.util.Map;

/**
 * Relates one replica's salvaged writes to the same key, so that a write which replaced another is no conflict with it.
 * Needs two passes over the items.
 */
public final class WriteOrder {
    private final Site site;
    private final Map<Key, KeyState> statesByKey = new HashMap<>();
    private final long returnedTimestamp;

    /** The sequence of the replica's write at {@link #returnedTimestamp}. Without one, that write may be of another branch. */
    private long shippedSequence = Mutation.NO_SEQUENCE;

    private static final class KeyState {
        long lastTimestamp;
        long previousTimestamp;
        long remoteTimestamp;
    }

    /** {@code returnedTimestamp} is that of the latest forgotten write that the other site has returned, or 0. */
    public WriteOrder(Site site, long returnedTimestamp) {
        this.site = site;
        this.returnedTimestamp = returnedTimestamp;
    }

    /** Receives each item in the first pass. */
    public void registerItem(SalvagedItem item) {
        if (item instanceof SalvagedItem.Write write && isLocalVersion(write.mutation())) {
            KeyState state = statesByKey.computeIfAbsent(item.getKey(), _ -> new KeyState());
            state.lastTimestamp = write.mutation().version().timestamp();
            state.remoteTimestamp =
                    Math.max(state.remoteTimestamp, write.mutation().vector().getEntry(site.getPeer()));
            if (state.lastTimestamp == returnedTimestamp && shippedSequence == Mutation.NO_SEQUENCE) {
                shippedSequence = write.mutation().sequence();
            }
        }
    }

    /** Returns the next item of the second pass, with its relations. */
    public SalvagedItem annotateItem(SalvagedItem item) {
        KeyState state = statesByKey.get(item.getKey());
        if (state == null || !(item instanceof SalvagedItem.Write write)) {
            return item;
        }
        long timestamp = write.mutation().version().timestamp();
        long seenTimestamp = Math.max(write.seenTimestamp(), state.previousTimestamp);
        if (isLocalVersion(write.mutation())) {
            state.previousTimestamp = timestamp;
        }
        // A write that is older than one of the other site has lost to it, whatever followed.
        boolean hasSuccessor = state.lastTimestamp > timestamp
                && write.mutation().version().isNewerThan(new Version(state.remoteTimestamp, site.getPeer()));
        long sequence = write.mutation().sequence();
        boolean isShipped = write.mutation().version().site() == site
                && sequence != Mutation.NO_SEQUENCE
                && sequence <= shippedSequence;
        return new SalvagedItem.Write(
                write.mutation(), seenTimestamp, hasSuccessor, write.isConditional(), write.lineage(), isShipped);
    }

    private boolean isLocalVersion(Mutation write) {
        return write.version().site() == site && !write.kind().isBodyOmitted();
    }
}

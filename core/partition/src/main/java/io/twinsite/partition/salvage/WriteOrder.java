package io.twinsite.partition.salvage;

import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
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

    private static final class KeyState {
        long lastTimestamp;
        long previousTimestamp;
    }

    public WriteOrder(Site site) {
        this.site = site;
    }

    /** Receives each item in the first pass. */
    public void registerItem(SalvagedItem item) {
        if (item instanceof SalvagedItem.Write write && isLocalVersion(write.mutation())) {
            statesByKey.computeIfAbsent(item.getKey(), _ -> new KeyState()).lastTimestamp =
                    write.mutation().version().timestamp();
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
        return new SalvagedItem.Write(
                write.mutation(), seenTimestamp, state.lastTimestamp > timestamp, write.lineage());
    }

    private boolean isLocalVersion(Mutation write) {
        return write.version().site() == site && !write.kind().isBodyOmitted();
    }
}

package io.twinsite.partition;

import io.twinsite.model.Key;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.raft.ReplicatedLog;
import java.util.Set;

/** The calls through which a replica reaches the recovery module, which depends on this one. */
public interface ReplicaHooks {
    @FunctionalInterface
    interface Factory {
        ReplicaHooks createHooks(AppliedState state, ReplicatedLog log);
    }

    /** Is called before the leadership's first write. */
    LeaderHooks createLeaderHooks(LeaderHooks.Writers writers);

    /** Signals that the entry {@code index} has changed the state, and completes any fragments before it. */
    void onEntryApplied(long index);

    /** Returns the lost documents of which no replica has a copy that a snapshot could overwrite. */
    Set<Key> listKeysLostAtSite();
}

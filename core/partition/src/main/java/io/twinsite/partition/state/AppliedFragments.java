package io.twinsite.partition.state;

import io.twinsite.scheduler.MemoryBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The applied fragments of a replica's incomplete entry. They stay in memory only if the shard's budget has room for the
 * whole entry. Otherwise they are read from the log again once the last one has committed, so no entry waits for the
 * memory of another.
 */
public final class AppliedFragments {
    private final EntryFragments fragments = new EntryFragments();
    private final MemoryBudget budget;
    private long firstIndex;
    private int entryBytes;
    private int reservedBytes;

    AppliedFragments(MemoryBudget budget) {
        this.budget = budget;
    }

    public boolean hasIncompleteEntry() {
        return entryBytes > 0 && fragments.hasIncompleteEntry();
    }

    /** Returns the size that the incomplete entry will have. */
    int getEntryBytes() {
        return entryBytes;
    }

    /** Returns the size of the fragments that are in memory. */
    public int getRetainedBytes() {
        return fragments.getRetainedBytes();
    }

    /** See {@link io.twinsite.raft.StateMachine#findRestoreIndex}. */
    public long findRestoreIndex(byte[] payload) {
        return fragments.needsSkippedFragments(payload) ? firstIndex : 0;
    }

    /** Takes the payloads from {@link #findRestoreIndex} on. The last fragment must follow at once. */
    public void restoreFragments(List<byte[]> payloads) {
        payloads.forEach(fragments::assembleEntry);
    }

    /** Returns the entry that the payload at {@code index} is or completes, or null. */
    public byte @Nullable [] assembleEntry(long index, byte[] payload) {
        if (tryStartEntry(index, payload) && EntryFragments.isFragment(payload) && budget.hasCapacity()) {
            reservedBytes = EntryFragments.getEntryBytes(payload);
            budget.reserveBytes(reservedBytes);
        }
        if (reservedBytes == 0 && !EntryFragments.endsEntry(payload)) {
            fragments.skipPayload(payload);
            return null;
        }
        byte[] entry = fragments.assembleEntry(payload);
        if (entry != null) {
            clear();
        }
        return entry;
    }

    /** Like {@link #assembleEntry}, for the leader that holds the entry. Returns whether that is complete. */
    public boolean skipPayload(long index, byte[] payload) {
        var _ = tryStartEntry(index, payload);
        fragments.skipPayload(payload);
        return !hasIncompleteEntry();
    }

    /** Discards the incomplete entry, as the start of any other does. */
    public void clear() {
        if (entryBytes == 0) {
            return;
        }
        entryBytes = 0;
        fragments.clear();
        budget.releaseBytes(reservedBytes);
        reservedBytes = 0;
    }

    private boolean tryStartEntry(long index, byte[] payload) {
        if (EntryFragments.getOffset(payload) > 0) {
            return false;
        }
        clear();
        firstIndex = index;
        entryBytes = EntryFragments.getEntryBytes(payload);
        return true;
    }
}

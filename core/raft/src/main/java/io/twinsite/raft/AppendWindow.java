package io.twinsite.raft;

import io.twinsite.raft.flow.PeerWindow;
import io.twinsite.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Selects the entries that one group may send to a peer, and holds its share of that peer's windows. */
final class AppendWindow {
    private static final int MAX_APPEND_BYTES = 1 << 20;

    /** What a group with nothing in flight may send past a full window, so that large entries do not delay small ones. */
    private static final int BYPASS_BYTES = 8 << 10;

    private record InflightAppend(long lastIndex, PeerWindow window, int byteCount) {}

    private final GroupLog log;
    private final Peer peer;
    private final BooleanSupplier isSpareVoter;
    private final Runnable onResumed;
    private final ArrayDeque<InflightAppend> inflightAppends = new ArrayDeque<>(4);
    private boolean isWaiting;

    AppendWindow(GroupLog log, Peer peer, BooleanSupplier isSpareVoter, Runnable onResumed) {
        this.isSpareVoter = isSpareVoter;
        this.log = log;
        this.peer = peer;
        this.onResumed = onResumed;
    }

    /** Returns the entries of the next append, possibly none, and counts them as in flight. */
    List<LogEntry> acquireEntries(long firstIndex) {
        boolean isCurrent = log.isCached(firstIndex);
        // Commits must not wait for the sweep, and a new learner would take it back to the start of the log.
        boolean followsSweep = !isCurrent && isSpareVoter.getAsBoolean();
        if (followsSweep && isAheadOfSweep(firstIndex)) {
            return List.of();
        }
        PeerWindow window = isCurrent ? peer.currentWindow : peer.catchUpWindow;
        boolean isBypass = window.getFreeBytes() <= 0;
        long limitBytes = Math.min(window.getFreeBytes(), MAX_APPEND_BYTES);
        if (isBypass && isCurrent && inflightAppends.isEmpty()) {
            limitBytes = BYPASS_BYTES;
        }
        var entries = new ArrayList<LogEntry>(1);
        int byteCount = 0;
        for (long index = firstIndex; index <= log.getLastIndex() && byteCount < limitBytes; index++) {
            LogEntry entry = followsSweep && isAheadOfSweep(index) ? null : log.tryReadEntry(index, WorkClass.CATCH_UP);
            if (entry == null || (isBypass && GroupLog.getChargedBytes(entry) > limitBytes - byteCount)) {
                break;
            }
            entries.add(entry);
            byteCount += GroupLog.getChargedBytes(entry);
        }
        if (!entries.isEmpty()) {
            int windowBytes = isBypass ? 0 : byteCount;
            inflightAppends.add(new InflightAppend(firstIndex + entries.size() - 1, window, windowBytes));
            window.acquire(windowBytes);
        } else if (isBypass && !isWaiting) {
            isWaiting = true;
            window.addWaiter(this::resumeSending);
        }
        return entries;
    }

    void releaseThrough(long index) {
        while (!inflightAppends.isEmpty() && inflightAppends.getFirst().lastIndex() <= index) {
            InflightAppend append = inflightAppends.removeFirst();
            append.window().release(append.byteCount());
        }
    }

    private boolean isAheadOfSweep(long index) {
        return !log.isCached(index) && !peer.catchUpSweep.requestOffset(log.getStoreOffset(index));
    }

    private void resumeSending() {
        isWaiting = false;
        onResumed.run();
    }
}

package io.twinsite.shard.repair;

import io.twinsite.model.Version;
import io.twinsite.recovery.repair.RecordRepair;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Asks the possible sources of one damaged record in turn, in rounds with a growing pause between them. */
final class CopySearch {
    private static final Duration REPLY_TIMEOUT = Duration.ofMillis(300);
    private static final Duration MIN_PAUSE = Duration.ofMillis(10);
    private static final Duration MAX_PAUSE = Duration.ofSeconds(5);
    /** A document counts as lost once this many rounds, over this time, have ended without progress. */
    private static final int MIN_ROUNDS_BEFORE_LOSS = 3;

    private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(3);

    final int partition;
    final long position;
    final RecordRepair repair;
    /** When the reply or the next round is due. */
    long dueNanos;

    /** Rounds that are due before this time start regardless of the other searches. */
    long urgentUntilNanos = Long.MIN_VALUE;

    private final ArrayDeque<NodeId> remainingSources = new ArrayDeque<>();
    private final Set<NodeId> silentNodes = new LinkedHashSet<>();
    private @Nullable NodeId awaitedSource;
    private boolean isRoundRunning;
    private long pauseNanos;
    private long startNanos;
    private int failedRoundCount;
    private @Nullable Version versionAbsentAtOtherSite;

    CopySearch(int partition, long position, RecordRepair repair) {
        this.partition = partition;
        this.position = position;
        this.repair = repair;
    }

    boolean isRoundRunning() {
        return isRoundRunning;
    }

    List<NodeId> getSilentNodes() {
        return List.copyOf(silentNodes);
    }

    void startRound(List<NodeId> sources, long nowNanos) {
        if (pauseNanos == 0) {
            startNanos = nowNanos;
        }
        isRoundRunning = true;
        awaitedSource = null;
        silentNodes.retainAll(sources);
        remainingSources.clear();
        remainingSources.addAll(sources);
    }

    /** Returns whether the round waited for this reply. */
    boolean recordReply(NodeId source) {
        silentNodes.remove(source);
        boolean isAwaited = source.equals(awaitedSource);
        if (isAwaited) {
            awaitedSource = null;
        }
        return isAwaited;
    }

    /** Restarts the reply timeout if the round waits for {@code source}. */
    void extendTimeout(NodeId source, long nowNanos) {
        if (source.equals(awaitedSource)) {
            dueNanos = nowNanos + REPLY_TIMEOUT.toNanos();
        }
    }

    void recordAbsenceAtOtherSite(Version version) {
        versionAbsentAtOtherSite = version;
    }

    /** Discards the failed rounds, unless the other site has answered that it lacks the damaged version. */
    void postponeLoss() {
        if (versionAbsentAtOtherSite == null || !versionAbsentAtOtherSite.equals(repair.getVersion())) {
            failedRoundCount = 0;
        }
    }

    /** Returns the next node to ask, or null at the end of the round. */
    @Nullable
    NodeId takeNextSource(long nowNanos) {
        if (awaitedSource != null) {
            silentNodes.add(awaitedSource);
        }
        awaitedSource = remainingSources.poll();
        if (awaitedSource == null) {
            isRoundRunning = false;
            failedRoundCount++;
            if (repair.pollProgress()) {
                failedRoundCount = 0;
                startNanos = nowNanos;
                pauseNanos = Math.min(pauseNanos, REPLY_TIMEOUT.toNanos());
            }
            pauseNanos = Math.clamp(2 * pauseNanos, MIN_PAUSE.toNanos(), MAX_PAUSE.toNanos());
        }
        dueNanos = nowNanos + (awaitedSource == null ? pauseNanos : REPLY_TIMEOUT.toNanos());
        return awaitedSource;
    }

    boolean isExhausted(long nowNanos) {
        return isOverdue(nowNanos) && failedRoundCount >= MIN_ROUNDS_BEFORE_LOSS;
    }

    boolean isOverdue(long nowNanos) {
        return nowNanos - startNanos >= LOSS_TIMEOUT.toNanos();
    }
}

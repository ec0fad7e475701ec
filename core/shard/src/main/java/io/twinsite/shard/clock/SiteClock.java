package io.twinsite.shard.clock;

import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.partition.shard.SiteTime;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * One shard's running time (rule 8). It is the node's wall clock while that changes within the bound and agrees with
 * the site's time, and otherwise advances on the monotonic clock. Every offset is a time minus the monotonic clock.
 */
public final class SiteClock implements SiteTime {
    private static final long EVALUATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Frames that waited during a pause all carry old readings. This many evaluations outlast them. */
    private static final long STABLE_EVALUATION_COUNT = ClockSamples.EXPIRY_NANOS / EVALUATION_INTERVAL_NANOS + 1;

    /** A peer's reading is truncated to a millisecond, and is older by its frame's delay. */
    private static final long MIN_MEASURABLE_SKEW_MILLIS = 8;

    private final NodeId self;
    private final NodeClock clock;
    private final long boundNanos;
    private final ClockSamples localClocks;
    private final ClockSamples remoteClocks;
    private final ClockSamples peerRunningTimes;

    private Source source = Source.OWN_CLOCK;
    private long runningOffsetNanos;
    private OptionalLong siteOffset = OptionalLong.empty();

    /** Keeps its last value while the other site is silent. */
    private OptionalLong remoteOffset = OptionalLong.empty();

    private long nextEvaluationNanos;
    private long pendingStepEvaluationCount;
    private long siteTimeEvaluationCount;

    /** Where a starting node's running time came from. A later constant replaces an earlier one. */
    private enum Source {
        OWN_CLOCK,
        SITE_TIME,
        RUNNING_TIME
    }

    public SiteClock(NodeId self, NodeClock clock, Duration bound) {
        this.self = self;
        this.clock = clock;
        this.boundNanos = bound.toNanos();
        this.localClocks = new ClockSamples(boundNanos);
        this.remoteClocks = new ClockSamples(boundNanos);
        this.peerRunningTimes = new ClockSamples(boundNanos);
        this.runningOffsetNanos = getWallOffsetNanos();
        this.nextEvaluationNanos = clock.getMonotonicNanos();
    }

    /** Sets the nodes of both sites. */
    public void setMembers(List<NodeId> members) {
        localClocks.setMembers(listNumbers(members, self.site()));
        peerRunningTimes.setMembers(listNumbers(members, self.site()));
        remoteClocks.setMembers(listNumbers(members, self.site().getPeer()));
    }

    /** Records the raw wall clock of a node of either site. */
    public void recordWallClock(NodeId node, long wallMillis) {
        var samples = node.site() == self.site() ? localClocks : remoteClocks;
        samples.recordReading(node.number(), TimeUnit.MILLISECONDS.toNanos(wallMillis), clock.getMonotonicNanos());
        if (source == Source.OWN_CLOCK) {
            updateTimes();
        }
    }

    void recordRunningTime(int nodeNumber, long runningNanos) {
        peerRunningTimes.recordReading(nodeNumber, runningNanos, clock.getMonotonicNanos());
        if (source != Source.RUNNING_TIME) {
            updateTimes();
        }
    }

    /** Returns false while the running time rests on this node's wall clock alone. */
    boolean isEstablished() {
        return source != Source.OWN_CLOCK;
    }

    public void tick() {
        long nowNanos = clock.getMonotonicNanos();
        if (nowNanos - nextEvaluationNanos < 0) {
            return;
        }
        nextEvaluationNanos = nowNanos + EVALUATION_INTERVAL_NANOS;
        updateTimes();
        if (source == Source.SITE_TIME && ++siteTimeEvaluationCount >= STABLE_EVALUATION_COUNT) {
            source = Source.RUNNING_TIME;
        }
        followAgreedStep();
        if (isNear(siteOffset, runningOffsetNanos)
                && isNear(siteOffset, getWallOffsetNanos())
                && !isNear(runningOffsetNanos, getWallOffsetNanos())) {
            // A corrected wall clock is on the other side of the site's time, and is reached in two steps within the
            // bound.
            followSiteTime();
        }
    }

    /** Takes the site's time on an operator's word. Returns the step in nanoseconds, or nothing if the site has no time. */
    public OptionalLong acceptSiteTime() {
        updateTimes();
        if (siteOffset.isEmpty()) {
            return OptionalLong.empty();
        }
        long oldOffsetNanos = runningOffsetNanos;
        followSiteTime();
        return OptionalLong.of(runningOffsetNanos - oldOffsetNanos);
    }

    @Override
    public long getNanos() {
        long monotonicNanos = clock.getMonotonicNanos();
        long wallOffsetNanos = clock.getWallNanos() - monotonicNanos;
        if (isNear(runningOffsetNanos, wallOffsetNanos) && !isFar(siteOffset, wallOffsetNanos)) {
            runningOffsetNanos = wallOffsetNanos;
        }
        return monotonicNanos + runningOffsetNanos;
    }

    @Override
    public boolean isConfirmed() {
        return isNear(siteOffset, runningOffsetNanos) && isNear(remoteOffset, runningOffsetNanos);
    }

    @Override
    public long getPurgeNanos() {
        if (!isPurging()) {
            return 0;
        }
        long offsetNanos = Math.min(siteOffset.getAsLong(), remoteOffset.getAsLong());
        return Math.min(getNanos(), clock.getMonotonicNanos() + offsetNanos);
    }

    /** Returns this node's wall clock minus the site's time. Without one, the best other reference counts. */
    public long getSkewMillis() {
        long fallbackNanos = isEstablished() ? runningOffsetNanos : remoteOffset.orElse(runningOffsetNanos);
        return TimeUnit.NANOSECONDS.toMillis(getWallOffsetNanos() - siteOffset.orElse(fallbackNanos));
    }

    /** Returns the time that agrees best with the site's other nodes: the wall clock, unless it is measurably skewed. */
    public long getAlignedWallNanos() {
        long skewMillis = getSkewMillis();
        return clock.getWallNanos()
                - (Math.abs(skewMillis) < MIN_MEASURABLE_SKEW_MILLIS ? 0 : TimeUnit.MILLISECONDS.toNanos(skewMillis));
    }

    public ClockStatus getStatus() {
        Long stepMillis = siteOffset.isPresent()
                ? TimeUnit.NANOSECONDS.toMillis(siteOffset.getAsLong() - runningOffsetNanos)
                : null;
        return new ClockStatus(stepMillis, isPurging());
    }

    long getWallOffsetNanos() {
        return clock.getWallNanos() - clock.getMonotonicNanos();
    }

    boolean isNear(long firstNanos, long secondNanos) {
        return Math.abs(firstNanos - secondNanos) <= boundNanos;
    }

    private boolean isNear(OptionalLong offset, long otherOffsetNanos) {
        return offset.isPresent() && isNear(offset.getAsLong(), otherOffsetNanos);
    }

    private boolean isFar(OptionalLong offset, long otherOffsetNanos) {
        return offset.isPresent() && !isNear(offset.getAsLong(), otherOffsetNanos);
    }

    private boolean isPurging() {
        return isNear(siteOffset, runningOffsetNanos) && remoteOffset.isPresent();
    }

    private void updateTimes() {
        long nowNanos = clock.getMonotonicNanos();
        localClocks.recordReading(self.number(), clock.getWallNanos(), nowNanos);
        List.of(localClocks, remoteClocks, peerRunningTimes).forEach(samples -> samples.removeExpiredSamples(nowNanos));
        siteOffset = localClocks.findMajorityOffset(runningOffsetNanos);
        if (remoteClocks.hasQuorum()) {
            remoteOffset = remoteClocks.findMajorityOffset(runningOffsetNanos);
        }
        if (source != Source.RUNNING_TIME) {
            selectStartingTime();
        }
        // An idle shard must follow small changes too, or their sum would look like a large step.
        getNanos();
    }

    private void selectStartingTime() {
        var peerOffset = peerRunningTimes.findAgreedOffset(1, remoteOffset.orElse(runningOffsetNanos));
        if (peerOffset.isPresent()) {
            source = Source.RUNNING_TIME;
            runningOffsetNanos = peerOffset.getAsLong();
        } else if (source == Source.OWN_CLOCK && siteOffset.isPresent()) {
            source = Source.SITE_TIME;
            runningOffsetNanos = siteOffset.getAsLong();
        }
    }

    // A majority of running times at the site's time shows a step that this node missed, such as an accepted one.
    private void followAgreedStep() {
        boolean isAgreed = isFar(siteOffset, runningOffsetNanos)
                && (isMajorityAtSiteTime(remoteClocks) || isMajorityAtSiteTime(peerRunningTimes));
        pendingStepEvaluationCount = isAgreed ? pendingStepEvaluationCount + 1 : 0;
        if (isAgreed
                && (isNear(siteOffset, getWallOffsetNanos()) || pendingStepEvaluationCount > STABLE_EVALUATION_COUNT)) {
            followSiteTime();
        }
    }

    private boolean isMajorityAtSiteTime(ClockSamples samples) {
        return isNear(samples.findMajorityOffset(siteOffset.getAsLong()), siteOffset.getAsLong());
    }

    private void followSiteTime() {
        runningOffsetNanos = siteOffset.getAsLong();
        source = Source.RUNNING_TIME;
    }

    private static List<Integer> listNumbers(List<NodeId> members, Site site) {
        return members.stream()
                .filter(member -> member.site() == site)
                .map(NodeId::number)
                .toList();
    }
}

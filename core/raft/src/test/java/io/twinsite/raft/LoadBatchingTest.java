package io.twinsite.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.raft.GroupStatus.FollowerStatus;
import io.twinsite.scheduler.RoundSchedule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 gets one request per millisecond. A link and a sync take 1 ms each, so an undisturbed write takes 3 ms. */
class LoadBatchingTest {
    private static final int LED_GROUP_COUNT = 8;
    private static final int WRITE_MILLIS = 3;

    /** Twice a second a write finds the disk busy with the commit positions. */
    private static final int MAX_WRITE_MILLIS = WRITE_MILLIS + 1;

    /** A round is late after twice the average and 1 ms, rounded up to 8 ms. The spare follower then needs a write's time. */
    private static final int LATE_WRITE_MILLIS = 3 * MAX_WRITE_MILLIS;

    private static final int REQUEST_COUNT = 1_000;

    /** 17 times the spare work, and the latency samples and commit positions. */
    private static final int MAX_DEFERRED_COUNT_PER_SECOND = 40;

    /** A period of 4.2 ms, in the whole milliseconds of this simulator. */
    private static final int PERIOD_MILLIS = 5;

    private enum FollowerFault {
        SLOW_DISK,
        FULL_DISK,
        PAUSE,
        LOST_REPLIES,
        CRASH
    }

    private final SimulatedCluster cluster =
            SimulatedCluster.startConverged(3, RaftSettings.createDefault(3 * LED_GROUP_COUNT));
    private final SimulatedNode leader = cluster.getNode(1);
    private final List<Long> latenciesMillis = new ArrayList<>();

    @BeforeEach
    void setEqualDisks() {
        cluster.nodes.forEach(node -> node.setSyncMillis(1));
        cluster.loop.advanceTime(1_000);
        cluster.eventCounts.clear();
    }

    @Test
    void sendsLoneWriteToBothFollowersAtOnce() {
        leader.scheduleTurn(0, () -> startWrite(0));

        cluster.loop.advanceTime(WRITE_MILLIS);

        assertThat(latenciesMillis).containsExactly((long) WRITE_MILLIS);
        assertThat(cluster.getStatus(1, 0).followers())
                .extracting(FollowerStatus::matchIndex)
                .containsOnly(cluster.getStatus(1, 0).lastIndex());
    }

    @Test
    void spendsFewFramesAndSyncsOnSpareFollower() {
        runLoad(this::startWrite);

        runLoad(this::startWrite);

        int spareId = findSpareId();
        assertUndisturbedWrites();
        assertThat(cluster.network.getFrameCount(1, spareId)).isLessThan(2 * MAX_DEFERRED_COUNT_PER_SECOND);
        assertThat(cluster.network.getFrameCount(spareId, 1)).isLessThan(MAX_DEFERRED_COUNT_PER_SECOND);
        assertThat(cluster.getNode(spareId).syncCount).isLessThan(MAX_DEFERRED_COUNT_PER_SECOND);
        assertThat(cluster.getStatus(1, 0).followers()).allMatch(FollowerStatus::isCaughtUp);
        assertThat(cluster.getEventCount("catch-up append")).isZero();
        cluster.waitUntilConverged();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void makesFasterFollowerPromptAlthoughNoRoundIsLate(int fasterId) {
        cluster.getNode(fasterId).setSyncMillis(3);
        runLoad(this::startWrite);
        runLoad(this::startWrite);
        assertThat(findSpareId()).isEqualTo(fasterId);

        cluster.getNode(fasterId).setSyncMillis(0);
        for (int second = 0; second < 4; second++) {
            runLoad(this::startWrite);
        }

        assertThat(findSpareId()).isNotEqualTo(fasterId);
        assertThat(latenciesMillis).containsOnly(WRITE_MILLIS - 1L);
    }

    @ParameterizedTest
    @EnumSource
    void keepsFaultOfPromptFollowerOutOfNinetyNinthPercentile(FollowerFault fault) {
        runLoad(this::startWrite);

        injectFault(fault, cluster.getNode(findPromptId()));
        runLoad(this::startWrite);

        assertThat(latenciesMillis).hasSize(REQUEST_COUNT);
        assertThat(Collections.max(latenciesMillis)).isLessThanOrEqualTo(LATE_WRITE_MILLIS);
        assertThat(countLatenciesAbove(MAX_WRITE_MILLIS)).isBetween(1L, REQUEST_COUNT / 100L);
    }

    @ParameterizedTest
    @EnumSource
    void hidesFaultOfSpareFollower(FollowerFault fault) {
        runLoad(this::startWrite);

        injectFault(fault, cluster.getNode(findSpareId()));
        runLoad(this::startWrite);

        assertUndisturbedWrites();
    }

    @ParameterizedTest
    @EnumSource
    void keepsFaultOfPromptFollowerOutOfNinetyNinthPercentileOfPacedLeader(FollowerFault fault) {
        leader.allowsPacing = true;
        for (int second = 0; second < 5; second++) {
            runLoad(this::startPacedWrite);
        }
        assertThat(cluster.network.getFrameCount(1, findPromptId())).isLessThan(REQUEST_COUNT / 3);

        injectFault(fault, cluster.getNode(findPromptId()));
        runLoad(this::startPacedWrite);

        assertThat(latenciesMillis).hasSize(REQUEST_COUNT);
        assertThat(Collections.max(latenciesMillis)).isLessThanOrEqualTo(LATE_WRITE_MILLIS + PERIOD_MILLIS);
        assertThat(countLatenciesAbove(MAX_WRITE_MILLIS + PERIOD_MILLIS)).isBetween(1L, REQUEST_COUNT / 100L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void commitsWithFasterFollowerOfEachRoundForClientsThatWaitForResponses(int clientCount) {
        leader.allowsPacing = true;
        for (int client = 0; client < clientCount; client++) {
            int groupId = client * 3;
            leader.scheduleTurn(client, () -> startClosedLoop(groupId));
        }
        cluster.loop.advanceTime(5_000);
        latenciesMillis.clear();

        for (int pauseCount = 0; pauseCount < 50; pauseCount++) {
            cluster.getNode(2 + pauseCount % 2).pauseProcess(10);
            cluster.loop.advanceTime(20);
        }

        // Only the probe's paced slots are slower, and each has six periods.
        assertThat(latenciesMillis).hasSizeGreaterThan(clientCount * 300);
        assertThat(countLatenciesAbove(MAX_WRITE_MILLIS)).isLessThanOrEqualTo(clientCount * 12L);
    }

    @ParameterizedTest
    @CsvSource({"1, 20, false", "20, 20, true"})
    void spacesSyncsOnlyIfBothFollowersAreSlow(int firstSyncMillis, int secondSyncMillis, boolean isSpaced) {
        leader.allowsPacing = true;
        cluster.getNode(2).setSyncMillis(firstSyncMillis);
        cluster.getNode(3).setSyncMillis(secondSyncMillis);

        long maxDelayNanos = 0;
        scheduleLoad(this::startPacedWrite, 6 * REQUEST_COUNT);
        cluster.loop.advanceTime(5 * REQUEST_COUNT);
        for (int millis = 0; millis < REQUEST_COUNT; millis++) {
            cluster.loop.advanceTime(1);
            maxDelayNanos = Math.max(maxDelayNanos, leader.getRounds().getSyncDelayNanos(0));
        }

        assertThat(maxDelayNanos > RoundSchedule.PERIOD_NANOS / 2).isEqualTo(isSpaced);
    }

    @Test
    void avoidsFollowerThatStallsRepeatedly() {
        runLoad(this::startWrite);
        SimulatedNode follower = cluster.getNode(findPromptId());
        for (int delayMillis = 0; delayMillis < REQUEST_COUNT; delayMillis += 100) {
            cluster.loop.scheduleAction(delayMillis, () -> follower.pauseProcess(30));
        }

        runLoad(this::startWrite);

        assertThat(countLatenciesAbove(MAX_WRITE_MILLIS)).isBetween(1L, REQUEST_COUNT / 100L);
    }

    @Test
    void commitsOnBothFollowersWhileLeaderDiskIsSlow() {
        runLoad(this::startWrite);

        leader.setSyncMillis(30);
        runLoad(this::startWrite);
        assertThat(Collections.max(latenciesMillis)).isLessThanOrEqualTo(LATE_WRITE_MILLIS);
        runLoad(this::startWrite);

        assertUndisturbedWrites();
    }

    @Test
    void confirmsReadsInFramesOfWrites() {
        runLoad(this::startWrite);
        runLoad(this::startWrite);
        long expectedFrameCount = cluster.network.getFrameCount(findPromptId(), 1);

        runLoad(groupId -> {
            startWrite(groupId);
            startRead(groupId);
        });

        assertThat(cluster.getEventCount("read")).isEqualTo(REQUEST_COUNT);
        assertThat(cluster.network.getFrameCount(findPromptId(), 1)).isLessThan(expectedFrameCount + 20);
        assertThat(cluster.network.getFrameCount(findSpareId(), 1)).isLessThan(MAX_DEFERRED_COUNT_PER_SECOND);
    }

    @Test
    void confirmsReadsWithOtherFollowerWhenPromptOneIsPaused() {
        runLoad(this::startWrite);
        runLoad(this::startRead);

        cluster.getNode(findPromptId()).pauseProcess(5_000);
        runLoad(this::startRead);

        assertThat(latenciesMillis).hasSize(REQUEST_COUNT);
        assertThat(Collections.max(latenciesMillis)).isLessThanOrEqualTo(LATE_WRITE_MILLIS + 1);
        assertThat(countLatenciesAbove(MAX_WRITE_MILLIS)).isBetween(1L, REQUEST_COUNT / 100L);
    }

    @Test
    void handsOverToSpareFollowerWithoutWaitingForDeferredWork() {
        runLoad(this::startWrite);
        int spareId = findSpareId();
        scheduleLoad(this::startWrite, 1);
        cluster.loop.advanceTime(MAX_WRITE_MILLIS);

        leader.scheduleTurn(0, () -> leader.raft.transferLeadership(0, spareId));
        cluster.loop.advanceTime(MAX_WRITE_MILLIS);

        assertThat(cluster.getStatus(1, 0).leaderId()).isNotEqualTo(1);
        assertThat(cluster.getStatus(spareId, 0).role()).isEqualTo(GroupStatus.Role.CANDIDATE);
    }

    @Test
    void electsPromptFollowerWithoutWaitingForSpareOne() {
        runLoad(this::startWrite);
        scheduleLoad(this::startWrite, LED_GROUP_COUNT);
        cluster.loop.advanceTime(LED_GROUP_COUNT);

        leader.killProcess();

        long failoverMillis =
                cluster.waitUntil(() -> cluster.getGroupIds().allMatch(groupId -> cluster.findLeaderId(groupId) != 0));
        assertThat(failoverMillis).isLessThan(cluster.settings.getHeartbeatIntervalMillis() / 2);
    }

    private void injectFault(FollowerFault fault, SimulatedNode follower) {
        switch (fault) {
            case SLOW_DISK -> follower.setSyncMillis(40);
            case FULL_DISK -> follower.isDiskFull = true;
            case PAUSE -> follower.pauseProcess(400);
            case LOST_REPLIES -> cluster.network.cutLink(follower.nodeId, 1);
            case CRASH -> follower.crashProcess();
        }
    }

    /** Resets the counts, and runs one second of requests and the time that the last one may take. */
    private void runLoad(IntConsumer request) {
        latenciesMillis.clear();
        cluster.network.resetFrameCounts();
        cluster.nodes.forEach(node -> node.syncCount = 0);
        scheduleLoad(request, REQUEST_COUNT);
        cluster.loop.advanceTime(REQUEST_COUNT + LATE_WRITE_MILLIS);
    }

    private void scheduleLoad(IntConsumer request, int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            int groupId = index % LED_GROUP_COUNT * 3;
            leader.scheduleTurn(index, () -> request.accept(groupId));
        }
    }

    private void startWrite(int groupId) {
        leader.stateMachines.get(groupId).proposeValue(createLatencyRecorder());
    }

    private void startPacedWrite(int groupId) {
        Runnable latencyRecorder = createLatencyRecorder();
        leader.runInRound(() -> leader.stateMachines.get(groupId).proposeValue(latencyRecorder));
    }

    private void startClosedLoop(int groupId) {
        Runnable latencyRecorder = createLatencyRecorder();
        leader.runInRound(() -> leader.stateMachines.get(groupId).proposeValue(() -> {
            latencyRecorder.run();
            leader.scheduleTurn(0, () -> startClosedLoop(groupId));
        }));
    }

    private void startRead(int groupId) {
        leader.stateMachines.get(groupId).startRead(createLatencyRecorder());
    }

    private Runnable createLatencyRecorder() {
        long startMillis = cluster.loop.getNowMillis();
        return () -> latenciesMillis.add(cluster.loop.getNowMillis() - startMillis);
    }

    private void assertUndisturbedWrites() {
        assertThat(latenciesMillis).hasSize(REQUEST_COUNT);
        assertThat(countLatenciesAbove(WRITE_MILLIS)).isLessThanOrEqualTo(2);
        assertThat(countLatenciesAbove(MAX_WRITE_MILLIS)).isZero();
    }

    private long countLatenciesAbove(long limitMillis) {
        return latenciesMillis.stream().filter(millis -> millis > limitMillis).count();
    }

    private int findPromptId() {
        return cluster.network.getFrameCount(1, 2) > cluster.network.getFrameCount(1, 3) ? 2 : 3;
    }

    private int findSpareId() {
        return findPromptId() == 2 ? 3 : 2;
    }
}

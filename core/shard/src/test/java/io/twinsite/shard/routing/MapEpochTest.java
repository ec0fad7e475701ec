package io.twinsite.shard.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.MapRevision;
import io.twinsite.model.NodeClock;
import io.twinsite.model.ShardId;
import io.twinsite.model.Site;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three announcers at east and one at west, which share a wall clock. */
final class MapEpochTest implements NodeClock {
    private static final NodeId EAST_1 = new NodeId(Site.EAST, 1);
    private static final NodeId EAST_2 = new NodeId(Site.EAST, 2);
    private static final NodeId EAST_3 = new NodeId(Site.EAST, 3);
    private static final NodeId WEST_1 = new NodeId(Site.WEST, 1);
    private static final List<NodeId> EAST_NODES = List.of(EAST_1, EAST_2, EAST_3);
    private static final List<NodeId> MEMBERS = List.of(EAST_1, EAST_2, EAST_3, WEST_1);
    private static final long YEAR_NANOS = Duration.ofDays(365).toNanos();

    private final Map<NodeId, LeaderDirectory> directories = new TreeMap<>();
    private final Map<NodeId, LeaderAnnouncer> announcers = new TreeMap<>();
    private BiPredicate<NodeId, NodeId> isConnected = (_, _) -> true;
    private long wallOffsetNanos = 50 * YEAR_NANOS;
    private long nowNanos;

    @Override
    public long getWallNanos() {
        return nowNanos + wallOffsetNanos;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Test
    void risesAfterEmptyStartWithoutLink() {
        MapRevision oldRevision = startCluster();
        cutLink();

        EAST_NODES.forEach(this::startNode);
        electLeader(EAST_2, 1);

        assertThat(getAgreedRevision()).isGreaterThan(oldRevision);
    }

    @Test
    void risesAfterEmptyStartWithClockBehindOnceLinkReturns() {
        MapRevision oldRevision = startCluster();
        cutLink();
        wallOffsetNanos -= YEAR_NANOS;
        EAST_NODES.forEach(this::startNode);
        electLeader(EAST_2, 1);

        isConnected = (_, _) -> true;
        advanceSeconds(3);

        assertThat(getAgreedRevision()).isGreaterThan(oldRevision);
    }

    @Test
    void risesAfterRestartWithClockBehindAndWithoutLink() {
        MapRevision oldRevision = startCluster();
        MapEpochs storedEpochs = directories.get(EAST_1).getEpochs();
        cutLink();
        wallOffsetNanos -= YEAR_NANOS;

        EAST_NODES.forEach(this::startNode);
        directories.get(EAST_1).restoreEpochs(storedEpochs);
        electLeader(EAST_2, 1);

        assertThat(getAgreedRevision()).isGreaterThan(oldRevision);
    }

    @Test
    void risesWhenTermGoesBackAndAgainAtEachRestart() {
        MapRevision oldRevision = startCluster();

        announcers.get(EAST_1).recordLeader(0, LeaderDirectory.NO_LEADER, 9);
        electLeader(EAST_2, 1);

        for (NodeId node : List.of(EAST_1, EAST_3)) {
            assertThat(getAgreedRevision()).isGreaterThan(oldRevision);
            oldRevision = getAgreedRevision();
            startNode(node);
            advanceSeconds(3);
        }
        assertThat(getAgreedRevision()).isGreaterThan(oldRevision);
    }

    @Test
    void risesWhilePartitionHasNoLeader() {
        MapRevision oldRevision = startCluster();

        EAST_NODES.forEach(this::startNode);
        advanceSeconds(10);

        assertThat(getAgreedRevision()).isGreaterThan(oldRevision);
    }

    @Test
    void startsNoEpochOnNodeThatIsIsolatedFromItsSite() {
        startCluster();
        // Otherwise its peers would start an epoch to remove it from the map.
        directories.get(EAST_3).setAcceptsClients(false);
        advanceSeconds(10);
        MapRevision expectedRevision = getAgreedRevision();
        isConnected = (sender, receiver) ->
                sender.site() != receiver.site() || !List.of(sender, receiver).contains(EAST_3);

        startNode(EAST_3);
        advanceSeconds(30);

        assertThat(directories.get(EAST_3).getRevision()).isLessThan(expectedRevision);
        assertThat(directories.get(EAST_1).getRevision()).isEqualTo(expectedRevision);
    }

    @Test
    void keepsEpochWhileTwoLocalNodesAreCutApart() {
        startCluster();
        isConnected = (sender, receiver) -> !List.of(sender, receiver).containsAll(List.of(EAST_2, EAST_3));
        startNode(EAST_3);
        advanceSeconds(10);
        MapRevision expectedRevision = getAgreedRevision();

        advanceSeconds(30);

        assertThat(getAgreedRevision()).isEqualTo(expectedRevision);
    }

    @Test
    void listsRunningNodesThatLeadNothing() {
        MapRevision expectedRevision = startCluster();

        advanceSeconds(30);

        assertAvailableNodes(1, 2, 3);
        assertThat(getAgreedRevision()).isEqualTo(expectedRevision);
    }

    @Test
    void omitsFailedLeaderAtOnceAndPublishesItsReturn() {
        startCluster();
        isConnected = (sender, receiver) -> !sender.equals(EAST_1) && !receiver.equals(EAST_1);

        announcers.get(EAST_2).recordLeader(0, 2, 10);
        assertThat(directories.get(EAST_2).getAvailableNodes()).containsOnly(2, 3);
        advanceSeconds(12);
        MapRevision revisionWithoutNode = directories.get(EAST_2).getRevision();
        announcers.get(EAST_1).recordLeader(0, LeaderDirectory.NO_LEADER, 10);
        isConnected = (_, _) -> true;
        advanceSeconds(5);

        assertAvailableNodes(1, 2, 3);
        assertThat(getAgreedRevision()).isGreaterThan(revisionWithoutNode);
    }

    @Test
    void publishesSilenceOfNodeWithoutPartitionsOnlyAtMajority() {
        MapRevision expectedRevision = startCluster();

        isConnected = (sender, receiver) -> !sender.equals(EAST_3) && !receiver.equals(EAST_3);
        advanceSeconds(30);

        assertThat(directories.get(EAST_1).getAvailableNodes()).containsOnly(1, 2);
        assertThat(directories.get(EAST_3).getAvailableNodes()).containsAnyOf(1, 2);
        assertThat(directories.get(EAST_3).getRevision()).isEqualTo(expectedRevision);
        assertThat(directories.get(EAST_2).getRevision()).isGreaterThan(expectedRevision);
    }

    @ParameterizedTest
    @CsvSource({"4,true", "5,false"})
    void publishesSilenceOnlyAtLeaderThatHearsHalfOfItsSite(int siteNodeCount, boolean isPublished) {
        MapRevision previousRevision = startCluster();
        var members = new ArrayList<>(MEMBERS);
        IntStream.rangeClosed(4, siteNodeCount).forEach(number -> members.add(new NodeId(Site.EAST, number)));
        isConnected =
                (sender, receiver) -> MEMBERS.contains(receiver) && !sender.equals(EAST_3) && !receiver.equals(EAST_3);
        announcers.values().forEach(announcer -> announcer.setMembers(members));

        advanceSeconds(30);

        assertThat(directories.get(EAST_1).getRevision().compareTo(previousRevision) > 0)
                .isEqualTo(isPublished);
    }

    @Test
    void isolatedNodeThatStillLeadsKeepsItsRevision() {
        MapRevision expectedRevision = startCluster();

        isConnected = (sender, receiver) -> !sender.equals(EAST_1) && !receiver.equals(EAST_1);
        advanceSeconds(30);

        assertThat(directories.get(EAST_1).getRevision()).isEqualTo(expectedRevision);
    }

    @Test
    void publishesThatNodeWithoutPartitionsIsStopping() {
        MapRevision oldRevision = startCluster();

        directories.get(EAST_3).setAcceptsClients(false);
        advanceSeconds(1);

        assertAvailableNodes(1, 2);
        assertThat(getAgreedRevision()).isGreaterThan(oldRevision);
    }

    private void assertAvailableNodes(Integer... expectedNumbers) {
        for (NodeId node : EAST_NODES) {
            assertThat(directories.get(node).getAvailableNodes()).containsOnly(expectedNumbers);
        }
    }

    private MapRevision startCluster() {
        MEMBERS.forEach(this::startNode);
        electLeader(EAST_1, 9);
        return getAgreedRevision();
    }

    private void startNode(NodeId node) {
        var directory = new LeaderDirectory(node.site(), 1);
        var announcer = new LeaderAnnouncer(
                node,
                this,
                new PeerShards(
                        ShardId.SINGLE,
                        (receiver, _, _, buffer, length) ->
                                deliverFrame(node, receiver, Arrays.copyOf(buffer, length))),
                directory);
        announcer.setMembers(MEMBERS);
        directories.put(node, directory);
        announcers.put(node, announcer);
    }

    private void deliverFrame(NodeId sender, NodeId receiver, byte[] frame) {
        var announcement = Announcement.decode(frame, 1);
        if (isConnected.test(sender, receiver)) {
            announcers.get(receiver).receiveAnnouncement(sender, announcement);
        }
    }

    private void cutLink() {
        isConnected = (sender, receiver) -> sender.site() == receiver.site();
    }

    private void electLeader(NodeId node, long term) {
        announcers.get(node).recordLeader(0, node.number(), term);
        advanceSeconds(12);
    }

    private MapRevision getAgreedRevision() {
        MapRevision revision = directories.get(EAST_1).getRevision();
        assertThat(EAST_NODES).map(node -> directories.get(node).getRevision()).containsOnly(revision);
        return revision;
    }

    private void advanceSeconds(int seconds) {
        for (int tick = 0; tick < 10 * seconds; tick++) {
            nowNanos += Duration.ofMillis(100).toNanos();
            announcers.values().forEach(LeaderAnnouncer::tick);
        }
    }
}

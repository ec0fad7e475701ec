package io.twinsite.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Site;
import io.twinsite.protocol.config.Member;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
final class PeerChannelTest {
    private static final NodeId LOWER_NODE = new NodeId(Site.EAST, 1);
    private static final NodeId HIGHER_NODE = new NodeId(Site.EAST, 2);

    private final LoopbackPeers peers = new LoopbackPeers();

    @AfterEach
    void stopNodes() {
        peers.close();
    }

    @Test
    void shardsShareOneConnectionAndRestoreIt() throws InterruptedException {
        var lower = new RecordingShard(LOWER_NODE);
        var higher = new RecordingShard(HIGHER_NODE);
        lower.awaitEvents("connected");
        higher.awaitEvents("connected");

        higher.sendFrame(LOWER_NODE);
        lower.frameConnections.take().close();

        lower.awaitEvents("disconnected", "connected");
        higher.awaitEvents("disconnected", "connected");
        lower.sendFrame(HIGHER_NODE);
        assertThat(higher.frameConnections.take().getPeer()).isEqualTo(LOWER_NODE);
    }

    @Test
    void replacesConnectionThatRestartedPeerNeverClosed() throws InterruptedException {
        var lower = new RecordingShard(LOWER_NODE);
        var higher = new RecordingShard(HIGHER_NODE);
        lower.awaitEvents("connected");
        var resumption = new CompletableFuture<Void>();
        lower.channel.getEventLoop().execute(resumption::join);
        lower.rpc.getPeerChannel().getEventLoop().execute(resumption::join);

        try {
            var restarted = new RecordingShard(LOWER_NODE);

            higher.awaitEvents("connected", "disconnected", "connected");
            higher.sendFrame(LOWER_NODE);
            assertThat(restarted.frameConnections.take().getPeer()).isEqualTo(HIGHER_NODE);

            // The replaced process resumes and dials again.
            resumption.complete(null);
            lower.awaitEvents("disconnected", "connected", "disconnected");
            higher.sendFrame(LOWER_NODE);
            assertThat(restarted.frameConnections.take().getPeer()).isEqualTo(HIGHER_NODE);
            assertThat(higher.events).isEmpty();
            assertThat(lower.frameConnections).isEmpty();
        } finally {
            resumption.complete(null);
        }
    }

    @ParameterizedTest
    @EnumSource(Site.class)
    void refusesSecondProcessUnderNameOfConnectedPeer(Site site) throws InterruptedException {
        var higherNode = new NodeId(site, HIGHER_NODE.number());
        var lower = new RecordingShard(LOWER_NODE);
        var higher = new RecordingShard(higherNode);
        lower.awaitEvents("connected");
        higher.awaitEvents("connected");

        var duplicate = new RecordingShard(LOWER_NODE);

        duplicate.awaitEvents("connected", "disconnected", "connected", "disconnected");
        assertThat(higher.events).isEmpty();
        higher.sendFrame(LOWER_NODE);
        assertThat(lower.frameConnections.take().getPeer()).isEqualTo(higherNode);
    }

    @Test
    void remembersAddressAtWhichItReachedPeer() throws InterruptedException {
        var lower = new RecordingShard(LOWER_NODE);
        new RecordingShard(HIGHER_NODE).awaitEvents("connected");
        Member member = peers.members.findPeer(HIGHER_NODE);
        var staged = new Member(member.name(), member.host(), 3, 4, 5, member.rack(), null, true);

        while (!lower.rpc.hasReachedMember(member)) {
            Thread.sleep(10);
        }

        assertThat(lower.rpc.hasReachedMember(staged)).isFalse();
    }

    @Test
    void sendsOnlyResponsesToNodeThatIsNoMember() throws InterruptedException {
        var lower = new RecordingShard(LOWER_NODE);
        var higher = new RecordingShard(HIGHER_NODE, new ClusterMembers(List.of()));
        lower.awaitEvents("connected");
        lower.sendFrame(HIGHER_NODE);
        higher.frameConnections.take();

        higher.sendFrame(LOWER_NODE);
        higher.sendFrame(LOWER_NODE, FrameKind.FORWARDED_RESPONSES);

        assertThat(lower.frameKinds.take()).isEqualTo(FrameKind.FORWARDED_RESPONSES);
    }

    private final class RecordingShard implements PeerListener {
        final BlockingQueue<PeerConnection> frameConnections = new LinkedBlockingQueue<>();
        final BlockingQueue<FrameKind> frameKinds = new LinkedBlockingQueue<>();
        final BlockingQueue<String> events = new LinkedBlockingQueue<>();
        final PeerChannel channel;
        final ClusterRpc rpc;

        RecordingShard(NodeId node) {
            this(node, peers.members);
        }

        RecordingShard(NodeId node, ClusterMembers members) {
            PeerIdentity identity = LoopbackPeers.createIdentity(node);
            rpc = new ClusterRpc(peers.createEventLoop(), identity, members);
            channel = new PeerChannel(
                    PeerChannel.FIRST_SHARD_CHANNEL_INDEX, peers.createEventLoop(), identity, members, this);
            peers.startNode(node, List.of(rpc.getPeerChannel(), channel));
        }

        void sendFrame(NodeId peer) {
            sendFrame(peer, FrameKind.RAFT);
        }

        void sendFrame(NodeId peer, FrameKind kind) {
            channel.getEventLoop().execute(() -> channel.sendFrame(peer, 0, kind, new byte[1], 1));
        }

        void awaitEvents(String... expectedEvents) throws InterruptedException {
            for (String expectedEvent : expectedEvents) {
                assertThat(events.take()).isEqualTo(expectedEvent);
            }
        }

        @Override
        public void onFrame(PeerConnection connection, FrameKind kind, byte[] buffer, int length) {
            frameConnections.add(connection);
            frameKinds.add(kind);
        }

        @Override
        public void onConnected(NodeId peer, int shardCount) {
            events.add("connected");
        }

        @Override
        public void onDisconnected(NodeId peer) {
            events.add("disconnected");
        }
    }
}

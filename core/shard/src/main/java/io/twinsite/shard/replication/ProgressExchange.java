package io.twinsite.shard.replication;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.partition.Partition;
import io.twinsite.partition.api.StreamProgress;
import io.twinsite.recovery.LeaderRecovery;
import io.twinsite.recovery.ReplicaRecovery;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader that may have gone backward, and has had no handshake, ask every replica at the other site for its {@link
 * StreamProgress} (rule 10). That needs no leader there.
 *
 * <p>A {@link FrameKind#PROGRESS_REQUEST} is a sequence of partitions. A {@link FrameKind#PROGRESS_REPORT} is a sequence
 * of partitions, each followed by its progress.
 */
public final class ProgressExchange {
    private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final Site localSite;
    private final @Nullable Partition[] partitions;
    private final NodeClock clock;
    private final PeerShards peerShards;

    /** The requested partitions whose unapplied entries are still being read, for the next report. */
    private final BitSet previewedPartitions = new BitSet();

    private List<NodeId> remoteNodes = List.of();
    private long nextRequestNanos;

    /** Ends the reading once the requests stop, because a damaged entry never becomes readable. */
    private long previewDeadlineNanos;

    public ProgressExchange(Site localSite, @Nullable Partition[] partitions, NodeClock clock, PeerShards peerShards) {
        this.localSite = localSite;
        this.partitions = partitions;
        this.clock = clock;
        this.peerShards = peerShards;
        this.nextRequestNanos = clock.getMonotonicNanos();
    }

    public void setMembers(List<NodeId> members) {
        remoteNodes =
                members.stream().filter(member -> member.site() != localSite).toList();
    }

    public void tick() {
        long nowNanos = clock.getMonotonicNanos();
        for (int index = previewedPartitions.nextSetBit(0);
                index >= 0;
                index = previewedPartitions.nextSetBit(index + 1)) {
            Partition partition = partitions[index];
            previewedPartitions.set(
                    index,
                    partition != null
                            && nowNanos - previewDeadlineNanos < 0
                            && ReplicaRecovery.of(partition).previewLog());
        }
        if (nowNanos - nextRequestNanos >= 0) {
            nextRequestNanos = nowNanos + REQUEST_INTERVAL_NANOS;
            sendRequests();
        }
    }

    public void receiveRequest(NodeId sender, byte[] buffer, int length) {
        previewDeadlineNanos = clock.getMonotonicNanos() + 2 * REQUEST_INTERVAL_NANOS;
        var report = new ByteWriter();
        for (var reader = new ByteReader(buffer, 0, length); reader.hasRemaining(); ) {
            int index = reader.readVarInt();
            Partition partition = findPartition(index);
            if (partition != null) {
                previewedPartitions.set(index, ReplicaRecovery.of(partition).previewLog());
                report.writeVarLong(index);
                ReplicaRecovery.of(partition).getStreamProgress().writeTo(report);
            }
        }
        if (report.getSize() > 0) {
            peerShards.sendToNode(sender, FrameKind.PROGRESS_REPORT, report.toByteArray());
        }
    }

    public void receiveReport(byte[] buffer, int length) {
        for (var reader = new ByteReader(buffer, 0, length); reader.hasRemaining(); ) {
            Partition partition = findPartition(reader.readVarInt());
            var progress = StreamProgress.readFrom(reader);
            if (partition != null && needsPeerProgress(partition)) {
                LeaderRecovery.of(partition).getOutboundHandshake().comparePeerProgress(progress);
            }
        }
    }

    private void sendRequests() {
        var request = new ByteWriter();
        for (int index = 0; index < partitions.length; index++) {
            Partition partition = partitions[index];
            if (partition != null && needsPeerProgress(partition)) {
                request.writeVarLong(index);
            }
        }
        if (request.getSize() > 0) {
            byte[] frame = request.toByteArray();
            remoteNodes.forEach(node -> peerShards.sendToNode(node, FrameKind.PROGRESS_REQUEST, frame));
        }
    }

    private @Nullable Partition findPartition(int index) {
        return index < partitions.length ? partitions[index] : null;
    }

    private static boolean needsPeerProgress(Partition partition) {
        return partition.isLeader()
                && LeaderRecovery.of(partition).getOutboundHandshake().needsPeerProgress();
    }
}

package io.twinsite.shard.repair;

import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.NodeClock;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.raft.GroupStatus;
import io.twinsite.raft.MultiRaft;
import io.twinsite.recovery.repair.MetadataCopy;
import io.twinsite.recovery.repair.ReplicaRecords;
import io.twinsite.shard.peer.FrameKind;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.peer.PeerShards;
import io.twinsite.shard.repair.RepairMessage.ContentReply;
import io.twinsite.shard.repair.RepairMessage.ContentRequest;
import io.twinsite.shard.repair.RepairMessage.MetadataReply;
import io.twinsite.shard.repair.RepairMessage.MetadataRequest;
import io.twinsite.shard.repair.RepairMessage.Payload;
import io.twinsite.shard.routing.LeaderDirectory;
import io.twinsite.storage.ShardStorage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repairs one shard's damaged document records with copies from other nodes, and supplies copies to them. */
public final class RecordRepairer {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordRepairer.class);

    /** Limits the bodies in flight. A record for which a request waits is searched regardless. */
    private static final int MAX_RUNNING_ROUNDS = 4;
    /** Further damage stays on disk, where the scrub finds it again. */
    private static final int MAX_SEARCH_COUNT = 10_000;

    private static final long LOAD_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long URGENCY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int POLLS_PER_TICK = 16;
    private static final int MAX_LISTED_DOCUMENTS = 100;

    private final NodeId self;
    private final LeaderDirectory leaders;
    private final NodeClock clock;
    private final PeerShards peerShards;
    private final MultiRaft raft;
    private final ShardStorage storage;
    private final LossChecks lossChecks;
    private final CrossSiteTransfers transfers = new CrossSiteTransfers();
    private final TreeMap<Integer, ReplicaRecords> recordsByPartition = new TreeMap<>();
    private final Map<RecordId, CopySearch> searches = new LinkedHashMap<>();

    /** The searches within a round, and the urgent ones between two rounds. */
    private final Set<CopySearch> runningSearches = new LinkedHashSet<>();

    private final TreeSet<CopySearch> pausedSearches =
            new TreeSet<>(Comparator.<CopySearch>comparingLong(search -> search.dueNanos)
                    .thenComparingInt(search -> search.partition)
                    .thenComparingLong(search -> search.position));
    private final List<RecordId> urgentRecords = new ArrayList<>();
    private int polledPartition = -1;
    /** The node that supplied the last copy is asked first, so that a stopped one delays few repairs. */
    private @Nullable NodeId lastSupplier;

    private long repairedRecordCount;

    private record RecordId(int partition, long position) {}

    public RecordRepairer(
            NodeId self,
            NodeClock clock,
            LeaderDirectory leaders,
            PeerShards peerShards,
            MultiRaft raft,
            ShardStorage storage) {
        this.self = self;
        this.leaders = leaders;
        this.clock = clock;
        this.peerShards = peerShards;
        this.raft = raft;
        this.storage = storage;
        this.lossChecks = new LossChecks(clock, this::sendMessage);
    }

    public void addReplica(int partition, ReplicaRecords records) {
        recordsByPartition.put(partition, records);
        records.setWaitListener(position -> urgentRecords.add(new RecordId(partition, position)));
        records.setLossVerifier((key, onConfirmed, onRefused) -> {
            if (leaders.getLeader(self.site().getPeer(), partition) == LeaderDirectory.NO_LEADER) {
                onRefused.accept("the other site has no known leader, and may hold an intact copy");
            } else {
                lossChecks.startCheck(partition, key, listSources(partition), onConfirmed, onRefused);
            }
        });
    }

    public RepairStatus getStatus() {
        var lost = searches.values().stream()
                .filter(search -> search.repair.isLost())
                .toList();
        // Damage moves from the segments to the partitions' queues on another thread, so it is counted in that order.
        return new RepairStatus(
                storage.estimateUnreportedDamageCount()
                        + searches.size()
                        + recordsByPartition.values().stream()
                                .mapToInt(records -> records.countDamagedPositions() + records.getUnflushedCopyCount())
                                .sum(),
                repairedRecordCount,
                lost.size(),
                lost.stream()
                        .limit(MAX_LISTED_DOCUMENTS)
                        .map(search -> new RepairStatus.LostDocument(
                                search.partition, search.position, search.repair.getKey(), search.getSilentNodes()))
                        .toList());
    }

    public void onPeerDisconnected(NodeId peer) {
        transfers.abortTransfers(peer);
    }

    public void tick() {
        pollDamage();
        lossChecks.tick();
        if (!runningSearches.isEmpty()) {
            long nowNanos = clock.getMonotonicNanos();
            runningSearches.stream()
                    .filter(search -> search.dueNanos <= nowNanos)
                    .toList()
                    .forEach(this::continueSearch);
        }
    }

    /** Starts the rounds that are due. */
    public void flush() {
        if (urgentRecords.isEmpty() && pausedSearches.isEmpty()) {
            return;
        }
        long nowNanos = clock.getMonotonicNanos();
        while (!urgentRecords.isEmpty()) {
            CopySearch search = addSearch(urgentRecords.removeLast());
            search.urgentUntilNanos = nowNanos + URGENCY_NANOS;
            if ((!search.repair.isLost() || search.dueNanos <= nowNanos) && pausedSearches.remove(search)) {
                continueSearch(search);
            }
        }
        // A stored copy stays on the heap until the engine flushes it.
        while (runningSearches.size() < MAX_RUNNING_ROUNDS
                && !storage.isNearPressure()
                && !pausedSearches.isEmpty()
                && pausedSearches.first().dueNanos <= nowNanos) {
            continueSearch(pausedSearches.removeFirst());
        }
    }

    /** Handles the first {@code length} bytes. Throws {@link MalformedDataException} if they are no repair message. */
    public void receiveFrame(NodeId sender, byte[] buffer, int length) {
        var message = RepairMessage.decode(buffer, length);
        ReplicaRecords records = recordsByPartition.get(message.partition());
        CopySearch search = searches.get(new RecordId(message.partition(), message.position()));
        boolean isSameSite = sender.site() == self.site();
        if (records == null) {
            return;
        }
        lossChecks.receiveMessage(sender, message);
        switch (message.payload()) {
            case MetadataRequest _ -> {
                MetadataCopy copy = records.readMetadataCopy(message.position());
                if (isSameSite || !copy.metadataByKey().isEmpty() || confirmAbsenceAtSite(records, message)) {
                    sendReply(
                            sender,
                            message,
                            new MetadataReply(
                                    getGroupStatus(message.partition()).historyId(), copy));
                }
            }
            case ContentRequest(Key key, Version version) -> {
                Content content = records.readContentCopy(key, version, !isSameSite);
                if (isSameSite || content != null || confirmAbsenceAtSite(records, message)) {
                    sendReply(sender, message, new ContentReply(key, version, content));
                }
            }
            case MetadataReply reply
            when search != null -> {
                boolean isSameHistory = isSameSite
                        && reply.historyId() == getGroupStatus(search.partition).historyId();
                search.repair.offerMetadata(reply.copy(), isSameHistory);
                if (isSameHistory) {
                    search.repair.recordAppliedIndex(
                            sender.number(), reply.copy().appliedIndex());
                }
                handleReply(search, sender);
            }
            case ContentReply reply
            when search != null -> {
                if (isSameSite) {
                    handleContent(search, sender, reply);
                } else if (reply.version().equals(search.repair.getVersion())) {
                    transfers.endTransfer(search);
                    if (reply.content() == null) {
                        search.recordAbsenceAtOtherSite(reply.version());
                    }
                    handleContent(search, sender, reply);
                } else if (reply.version().equals(transfers.getProbeVersion(search))) {
                    requestTransfer(search, sender);
                }
            }
            case MetadataReply _, ContentReply _ -> {}
        }
    }

    private void handleContent(CopySearch search, NodeId source, ContentReply reply) {
        // A restored site can issue a version again, so its own replicas get time to answer first.
        if (reply.content() != null
                && (source.site() == self.site()
                        || haveAllReplicasAnswered(search)
                        || search.isOverdue(clock.getMonotonicNanos()))) {
            search.repair.offerContent(reply.key(), reply.version(), reply.content());
            lastSupplier = source;
        }
        handleReply(search, source);
    }

    private void requestTransfer(CopySearch search, NodeId source) {
        Key key = search.repair.getKey();
        Version version = search.repair.getVersion();
        long nowNanos = clock.getMonotonicNanos();
        if (key != null && version != null && transfers.tryStartTransfer(search, source, nowNanos)) {
            search.extendTimeout(source, nowNanos);
            sendMessage(source, new RepairMessage(search.partition, search.position, new ContentRequest(key, version)));
        } else {
            search.postponeLoss();
        }
    }

    /**
     * Returns whether this replica may tell the other site, which asks no other, that it has no copy. If its own record
     * is damaged, it first searches the other replicas, and the other site repeats its request.
     */
    private boolean confirmAbsenceAtSite(ReplicaRecords records, RepairMessage request) {
        if (!records.hasDamage(request.position())) {
            return true;
        }
        var id = new RecordId(request.partition(), request.position());
        CopySearch search = searches.size() < MAX_SEARCH_COUNT ? addSearch(id) : searches.get(id);
        return search != null && search.repair.isLostAtSite();
    }

    private void pollDamage() {
        for (int count = Math.min(POLLS_PER_TICK, recordsByPartition.size()); count > 0; count--) {
            var next = Objects.requireNonNullElseGet(
                    recordsByPartition.higherEntry(polledPartition), recordsByPartition::firstEntry);
            polledPartition = next.getKey();
            while (searches.size() < MAX_SEARCH_COUNT) {
                OptionalLong position = next.getValue().pollDamagedPosition();
                if (position.isEmpty()) {
                    break;
                }
                addSearch(new RecordId(polledPartition, position.getAsLong()));
            }
        }
    }

    private CopySearch addSearch(RecordId id) {
        return searches.computeIfAbsent(id, _ -> {
            var records = Objects.requireNonNull(recordsByPartition.get(id.partition()));
            var search = new CopySearch(id.partition(), id.position(), records.startRepair(id.position()));
            search.dueNanos = clock.getMonotonicNanos();
            pausedSearches.add(search);
            return search;
        });
    }

    // A copy that arrives after its timeout is used too.
    private void handleReply(CopySearch search, NodeId source) {
        boolean isAwaited = search.recordReply(source);
        boolean lackedMetadata = search.repair.getVersion() == null;
        if (!refreshDamage(search)) {
            return;
        }
        if (lackedMetadata && search.repair.getVersion() != null) {
            lastSupplier = source;
            pausedSearches.remove(search);
            startRound(search);
            askNextSource(search);
        } else if (isAwaited) {
            askNextSource(search);
        }
    }

    private void continueSearch(CopySearch search) {
        boolean lackedMetadata = search.repair.getVersion() == null;
        if (refreshDamage(search)) {
            if (!search.isRoundRunning() || (lackedMetadata && search.repair.getVersion() != null)) {
                startRound(search);
            }
            askNextSource(search);
        }
    }

    private boolean refreshDamage(CopySearch search) {
        boolean isDamaged = search.repair.refreshDamage();
        if (!isDamaged) {
            searches.remove(new RecordId(search.partition, search.position));
            runningSearches.remove(search);
            pausedSearches.remove(search);
            transfers.removeSearch(search);
            repairedRecordCount += search.repair.hasStoredCopy() ? 1 : 0;
        }
        return isDamaged;
    }

    private void startRound(CopySearch search) {
        runningSearches.add(search);
        search.startRound(listSources(search.partition), clock.getMonotonicNanos());
    }

    private void askNextSource(CopySearch search) {
        long nowNanos = clock.getMonotonicNanos();
        NodeId source = search.takeNextSource(nowNanos);
        if (source != null) {
            Key key = search.repair.getKey();
            Version version = search.repair.getVersion();
            Payload request = key == null || version == null
                    ? new MetadataRequest()
                    : new ContentRequest(
                            key, source.site() == self.site() ? version : transfers.getProbeVersion(search));
            sendMessage(source, new RepairMessage(search.partition, search.position, request));
            return;
        }
        if (search.getSilentNodes().stream().anyMatch(node -> transfers.hasTransfer(node, nowNanos))) {
            search.postponeLoss();
        }
        boolean isExhausted = search.isExhausted(nowNanos);
        if (isExhausted || search.dueNanos >= search.urgentUntilNanos) {
            runningSearches.remove(search);
            pausedSearches.add(search);
        }
        if (isExhausted) {
            reportLoss(search, nowNanos);
        }
    }

    private void reportLoss(CopySearch search, long nowNanos) {
        if (haveAllReplicasAnswered(search)
                && (search.repair.tryDropLostAttributes() || search.repair.tryDropLostImport())) {
            LOGGER.warn(
                    "no replica has an intact copy of a document's local attributes, so they are dropped: partition={}, key={}",
                    search.partition,
                    search.repair.getKey());
            var _ = refreshDamage(search);
        } else {
            search.repair.markLost(haveAllReplicasAnswered(search));
        }
        if (search.repair.isLoadingBacklog() && pausedSearches.remove(search)) {
            search.dueNanos = nowNanos + LOAD_POLL_INTERVAL_NANOS;
            pausedSearches.add(search);
        }
    }

    private boolean haveAllReplicasAnswered(CopySearch search) {
        return search.getSilentNodes().stream().noneMatch(node -> node.site() == self.site());
    }

    private List<NodeId> listSources(int partition) {
        var sources = new ArrayList<NodeId>();
        for (int member : getGroupStatus(partition).membership().getMembers()) {
            var node = new NodeId(self.site(), member);
            if (!node.equals(self)) {
                sources.add(node.equals(lastSupplier) ? 0 : sources.size(), node);
            }
        }
        Site otherSite = self.site().getPeer();
        int remoteLeader = leaders.getLeader(otherSite, partition);
        sources.add(new NodeId(otherSite, remoteLeader == LeaderDirectory.NO_LEADER ? 1 : remoteLeader));
        return sources;
    }

    private GroupStatus getGroupStatus(int partition) {
        return Objects.requireNonNull(raft.getStatus(partition));
    }

    private void sendReply(NodeId target, RepairMessage request, Payload reply) {
        sendMessage(target, new RepairMessage(request.partition(), request.position(), reply));
    }

    private void sendMessage(NodeId target, RepairMessage message) {
        peerShards.sendToPartition(target, message.partition(), FrameKind.RECORD_REPAIR, message.encode());
    }
}

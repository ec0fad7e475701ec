package io.twinsite.server.status;

import io.twinsite.model.Key;
import io.twinsite.protocol.http.LostDocumentJson;
import io.twinsite.protocol.http.NodeIntegrity;
import io.twinsite.protocol.http.ScrubStatus;
import io.twinsite.server.node.NodeStorage;
import io.twinsite.shard.peer.NodeId;
import io.twinsite.shard.repair.RepairStatus.LostDocument;
import io.twinsite.storage.ScrubProgress;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/** Combines the shards' reports of damage. */
final class DamageSummaries {
    private record RecordId(int partition, long position) {}

    private DamageSummaries() {}

    static List<ScrubStatus> readScrubs(NodeStorage storage) {
        return List.of(
                toScrubStatus(ScrubStatus.Target.SEGMENTS, storage.getSegmentScrubProgress()),
                toScrubStatus(ScrubStatus.Target.ROCKSDB, storage.getKeyValueScrubProgress()),
                toScrubStatus(ScrubStatus.Target.WAL, storage.getWalScrubProgress()));
    }

    static NodeIntegrity summarizeNode(NodeReport node) {
        return new NodeIntegrity(
                node.streamDamage()
                        .mapToInt(damage -> damage.records().damagedRecordCount())
                        .sum(),
                node.streamDamage()
                        .mapToLong(damage -> damage.records().repairedRecordCount())
                        .sum(),
                countLostRecords(node),
                node.streamDamage().mapToInt(ShardDamage::damagedReplicaCount).sum(),
                node.streamDamage().mapToLong(ShardDamage::repairedReplicaCount).sum(),
                node.resources().quarantinedData(),
                node.resources().salvagedFileCount(),
                node.resources().scrubs());
    }

    /** Returns a lower bound if a shard has more lost documents than it lists. */
    static int countLostDocuments(SiteReport site) {
        return site.getNodeReports().stream()
                .mapToInt(DamageSummaries::countLostRecords)
                .reduce(groupLostRecords(site).size(), Math::max);
    }

    /** Returns the first lost documents of the site, each once however many replicas report it. */
    static List<LostDocumentJson> listLostDocuments(SiteReport site) {
        return groupLostRecords(site).stream()
                .limit(LostDocumentJson.MAX_LISTED_COUNT)
                .map(DamageSummaries::mergeLostRecords)
                .toList();
    }

    private static int countLostRecords(NodeReport node) {
        return node.streamDamage()
                .mapToInt(damage -> damage.records().lostDocumentCount())
                .sum();
    }

    private static Collection<List<LostDocument>> groupLostRecords(SiteReport site) {
        return site.getNodeReports().stream()
                .flatMap(NodeReport::streamDamage)
                .flatMap(damage -> damage.records().lostDocuments().stream())
                .collect(Collectors.groupingBy(
                        lost -> new RecordId(lost.partition(), lost.position()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }

    private static LostDocumentJson mergeLostRecords(List<LostDocument> records) {
        Optional<Key> key =
                records.stream().map(LostDocument::key).filter(Objects::nonNull).findFirst();
        return new LostDocumentJson(
                records.getFirst().partition(),
                key.map(name -> name.getCollection().formatUnlessDefault()).orElse(null),
                key.map(Key::decodeText).orElse(null),
                key.map(name -> Base64.getEncoder().encodeToString(name.getBytes()))
                        .orElse(null),
                records.stream()
                        .flatMap(lost -> lost.silentNodes().stream())
                        .distinct()
                        .sorted()
                        .map(NodeId::toString)
                        .toList());
    }

    private static ScrubStatus toScrubStatus(ScrubStatus.Target target, ScrubProgress progress) {
        return new ScrubStatus(
                target,
                progress.completedPassCount(),
                progress.passFraction(),
                progress.checkedBytes(),
                progress.unverifiedTime().toSeconds());
    }
}

package io.twinsite.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.protocol.http.CollectionList;
import io.twinsite.protocol.scan.KnownVersions;
import io.twinsite.protocol.scan.PartitionPage;
import io.twinsite.protocol.scan.RecordPage;
import io.twinsite.protocol.scan.RecordQuery;
import io.twinsite.protocol.scan.ScanEntry;
import io.twinsite.protocol.scan.ScanKey;
import io.twinsite.protocol.scan.ScannedDocument;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.load.ContentWrite;
import io.twinsite.tools.load.WriteOutcome;
import io.twinsite.tools.scan.PageSource;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An in-memory site with small pages. It accepts every cursor, as a cluster that has reissued its sequences does. */
final class FakeSite implements PageSource {

    private final int partitionCount;
    final int positionCount;
    private final Set<Integer> checkedPartitions = new HashSet<>();
    private final TreeMap<ScanKey, ScannedDocument> documents = new TreeMap<>();
    final Set<Integer> unavailablePartitions = new HashSet<>();
    final Set<Integer> scannedPartitions = new HashSet<>();
    final Set<String> lostKeys = new HashSet<>();
    boolean acceptsResumedCursors = true;
    boolean isReleasedSite;
    int readCount;
    private long timestamp;
    private long sequence;

    /** Most keys share their scan position. */
    FakeSite(int partitionCount) {
        this(partitionCount, 8);
    }

    FakeSite(int partitionCount, int positionCount) {
        this.positionCount = positionCount;
        this.partitionCount = partitionCount;
    }

    /** A null {@code body} writes a tombstone. */
    void writeDocument(String key, String body) {
        writeContent(key, body == null ? null : Content.ofRaw(Content.JSON_FLAGS, body.getBytes(UTF_8)));
    }

    synchronized void writeContent(String key, Content content) {
        timestamp++;
        documents.put(
                toScanKey(key),
                new ScannedDocument(toScanKey(key), new Version(timestamp, Site.EAST), timestamp, ++sequence, content));
    }

    void purgeDocument(String key) {
        documents.remove(toScanKey(key));
    }

    void eraseHistory() {
        documents.clear();
        sequence = 0;
    }

    Map<String, String> getBodies() {
        return documents.values().stream()
                .filter(document -> document.content() != null)
                .collect(Collectors.toMap(
                        document -> document.getKey().toString(),
                        document -> new String(document.content().body(), UTF_8)));
    }

    synchronized CompletableFuture<WriteOutcome> sendWrite(ContentWrite write) {
        ScannedDocument current = documents.get(toScanKey(write.key().toString()));
        long currentCas = current == null || current.content() == null ? 0 : current.cas();
        if (write.mode() != ContentWrite.Mode.UPSERT && write.expectedCas() != currentCas) {
            return CompletableFuture.completedFuture(new WriteOutcome(WriteOutcome.Status.REJECTED, ""));
        }
        writeDocument(write.key().toString(), new String(write.content().body(), UTF_8));
        return CompletableFuture.completedFuture(WriteOutcome.WRITTEN);
    }

    @Override
    public int getPartitionCount() {
        return partitionCount;
    }

    @Override
    public synchronized RecordPage fetchPage(int partition, String cursor, KeyPrefix keyPrefix, RecordQuery query) {
        long[] fields = Stream.of(requireNonNullElse(cursor, "0," + sequence).split(","))
                .mapToLong(Long::parseLong)
                .toArray();
        long position = fields[0];
        if (position > 0 && unavailablePartitions.contains(partition)) {
            throw new ToolException("unavailable: partition=" + partition);
        }
        Predicate<ScanKey> isInPage =
                scanKey -> scanKey.position() == position && scanKey.key().getPartition(partitionCount) == partition;
        List<ScannedDocument> range = documents.values().stream()
                .filter(document -> isInPage.test(document.scanKey())
                        && !lostKeys.contains(document.getKey().toString()))
                .toList();
        KnownVersions known = RecordQuery.fromBytes(query.toBytes()).known();
        if (position == 0 && !checkedPartitions.remove(partition)) {
            scannedPartitions.add(partition);
        }
        var entries = new ByteWriter();
        var unchangedIndexes = new BitSet();
        for (ScannedDocument document : range) {
            Version version = document.version();
            if (range.size() == 1
                    && !isReleasedSite
                    && known.hasVersion(position, version.timestamp(), version.site())) {
                unchangedIndexes.set(known.findIndex(position));
            } else if ((document.content() != null || query.includesTombstones() || isReleasedSite)
                    && ScanKey.hasPrefix(document.getKey(), keyPrefix)) {
                ScanEntry.writeDocument(entries, partition, document);
                readCount++;
            }
        }
        return RecordPage.fromBytes(new RecordPage(
                        ByteBuffer.wrap(entries.toByteArray()),
                        List.of(),
                        unchangedIndexes,
                        lostKeys.stream()
                                .map(this::toScanKey)
                                .filter(isInPage)
                                .map(scanKey -> Optional.of(scanKey.key()))
                                .toList(),
                        fields[1],
                        position == positionCount - 1 ? PartitionPage.END_POSITION : position + 1,
                        (position + 1) + "," + fields[1])
                .toBytes());
    }

    @Override
    public synchronized boolean isCursorValid(int partition, String cursor) {
        if (acceptsResumedCursors) {
            checkedPartitions.add(partition);
        }
        return acceptsResumedCursors;
    }

    private ScanKey toScanKey(String key) {
        return new ScanKey(Math.floorMod(key.hashCode(), positionCount), Key.of(key));
    }

    @Override
    public CollectionList fetchCollections() {
        return new CollectionList(List.of());
    }
}

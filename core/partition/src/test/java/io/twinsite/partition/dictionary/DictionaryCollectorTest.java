package io.twinsite.partition.dictionary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Document;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.compression.CompressionSettings;
import io.twinsite.partition.compression.DictionaryRegistry;
import io.twinsite.partition.shard.MergeSpace;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import io.twinsite.storage.TableRecord;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart empties the node's registry, so a read after it needs the partition's stored dictionary. */
class DictionaryCollectorTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final String SHARED_VALUE = "Vireo Freight";
    private static final String BODY =
            "{\"state\":\"IN_TRANSIT\",\"origin\":\"Rotterdam\",\"destination\":\"Chicago\",\"carrier\":\"Vireo Freight\"}";
    private static final Key OTHER_KEY = Key.of("pallet-8");
    private static final String OTHER_BODY = BODY.replace(SHARED_VALUE, "Heron Lines");
    private static final Duration LIFETIME = CompressionSettings.DEFAULTS.dictionaryLifetime();
    private static final Duration COLLECTION_TIME = Duration.ofMinutes(5);

    private final TestSite east = new TestSite(Site.EAST);
    private final TestSite west = new TestSite(Site.WEST);

    @BeforeEach
    void shareCompressedDocument() {
        writeCompressedDocument(east);
        TestStream.exchangeMutations(east, west);
    }

    @Test
    void removesUnusedDictionaryFromEveryReplicaOfBothSites() {
        deleteAtBothSites();

        for (var site : List.of(east, west)) {
            site.runFor(COLLECTION_TIME);
            assertThat(listRecords(site)).isEmpty();
            site.failOver(0);
            assertThat(listRecords(site)).isEmpty();
        }
    }

    @Test
    void retainsDictionaryOfDocumentOnLaterPage() {
        IntStream.range(0, 2000).forEach(index -> west.putDocument(Key.of("raw-" + index), "{}"));
        TestStream.exchangeMutations(east, west);

        collectAndRestart(west);

        assertThat(west.getBody(KEY)).isEqualTo(BODY);
    }

    @Test
    void retainsDictionaryOfBacklog() {
        east.putDocument(KEY, BODY);
        east.deleteDocument(KEY);

        collectAndRestart(east);

        assertThat(east.getPartition().getOutboundStream().readMutations(1, 1))
                .singleElement()
                .satisfies(mutation ->
                        assertThat(Requests.toText(mutation.content())).isEqualTo(BODY));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainsDictionaryOfConflictRecord(boolean isWinnerCompressed) {
        var winnerSite = isWinnerCompressed ? east : west;
        var loserSite = isWinnerCompressed ? west : east;
        winnerSite.runFor(Duration.ofSeconds(1));
        east.putDocument(KEY, BODY);
        west.putDocument(KEY, "raw");
        TestStream.exchangeMutations(loserSite, winnerSite);
        deleteAtBothSites();

        collectAndRestart(winnerSite);

        var conflict = winnerSite.listConflicts().getFirst();
        assertThat(Requests.toText(isWinnerCompressed ? conflict.winnerContent().content() : conflict.loserContent()))
                .isEqualTo(BODY);
    }

    @Test
    void retainsDictionaryOfQueuedWrite() {
        var site = new TestSite(Site.WEST, TestSite.SETTINGS.withRetentions(Duration.ofSeconds(1), null));
        var source = new TestSite(Site.EAST);
        source.putDocument(KEY, "raw");
        TestStream.exchangeMutations(source, site);
        long token = site.lockDocument(KEY);
        writeCompressedDocument(source);
        TestStream.exchangeMutations(source, site);

        site.runFor(Duration.ofSeconds(20));
        assertThat(listRecords(site)).isNotEmpty();
        site.restartProcesses();
        site.executeRequest(new Request.Unlock(KEY, token));

        assertThat(site.getBody(KEY)).isEqualTo(BODY);
    }

    @Test
    void storesRemovedDictionaryAgainForLocalAndReplicatedBody() {
        deleteAtBothSites();
        for (var site : List.of(east, west)) {
            site.runFor(COLLECTION_TIME);
            assertThat(listRecords(site)).isEmpty();
        }

        IntStream.range(0, 100).forEach(_ -> east.putDocument(KEY, BODY));
        TestStream.exchangeMutations(east, west);

        for (var site : List.of(east, west)) {
            site.restartReplicas();
            assertThat(readStoredDocument(site).content().encoding()).isEqualTo(BodyCompressor.ENCODING);
            assertThat(site.getBody(KEY)).isEqualTo(BODY);
        }
    }

    @Test
    void retainsDictionaryOfBodyThatArrivesAtAnyTimeOfCollection() {
        for (int delaySeconds = 0; delaySeconds < 180; delaySeconds += 10) {
            deleteAtBothSites();
            west.runFor(Duration.ofSeconds(delaySeconds));
            east.putDocument(KEY, BODY);
            TestStream.exchangeMutations(east, west);

            west.runFor(Duration.ofMinutes(2));

            assertThat(listRecords(west)).as("delay_seconds=%d", delaySeconds).isNotEmpty();
        }
    }

    @Test
    void retainsDictionaryThatFollowerNeedsForLeadersRawCopy() {
        putRawCopy(west);

        collectAndRestart(west);
        west.failOver(0);

        assertThat(west.getBody(KEY)).isEqualTo(BODY);
    }

    @Test
    void givesReplicasOneEncodingOfLeadersRawCopyAndDeletesItsMarker() {
        putRawCopy(west);

        collectAndRestart(west);

        assertThat(listRecords(west)).noneMatch(record -> Arrays.equals(record.key(), RawCopies.encodeMarkerKey(KEY)));
        Content leadersContent = readStoredDocument(west).content();
        west.failOver(0);
        assertThat(readStoredDocument(west).content()).isEqualTo(leadersContent);
    }

    // Release 0.3.0 assigned the ID 1, and zstd's trainer one from 32,768.
    @ParameterizedTest
    @ValueSource(ints = {1, 32_768, Integer.MAX_VALUE})
    void adoptsNoDictionaryOfEarlierRelease(int zstdId) {
        byte[] bytes = listRecords(east).getLast().value();
        byte[] earlierBytes = bytes.clone();
        ByteBuffer.wrap(earlierBytes).order(ByteOrder.LITTLE_ENDIAN).putInt(4, zstdId);
        try (var registry = new DictionaryRegistry(CompressionSettings.DEFAULTS, Runnable::run)) {
            registry.setWallNanos(east.getContext().getWallNanos());
            registry.adoptDictionary(registry.registerDictionary(earlierBytes));
            registry.adoptDictionary(registry.registerDictionary(bytes));

            assertThat(registry.getPreferredDictionary().getBytes()).isEqualTo(bytes);
            assertThat(registry.isExpired(registry.registerDictionary(earlierBytes)))
                    .isTrue();
        }
    }

    @Test
    void removesValueOfDeletedDocumentsFromDictionaryInUse() {
        east.putDocument(OTHER_KEY, OTHER_BODY);
        deleteAtBothSites();

        advanceBothSites(LIFETIME.minusHours(1));
        assertThat(List.of(east, west)).allMatch(DictionaryCollectorTest::hasSharedValue);
        advanceBothSites(Duration.ofHours(1));

        for (var site : List.of(east, west)) {
            assertThat(hasSharedValue(site))
                    .as("dictionaries with a value of deleted documents")
                    .isFalse();
            site.flushEngines();
            site.restartReplicas();
            assertThat(site.getBody(OTHER_KEY)).isEqualTo(OTHER_BODY);
            site.failOver(0);
            assertThat(hasSharedValue(site)).isFalse();
            assertThat(site.getBody(OTHER_KEY)).isEqualTo(OTHER_BODY);
        }
    }

    @Test
    void changesOnlyTheEncodingOfDocumentsAndCompressesThemAgain() {
        deleteAtBothSites();
        List<Key> keys = IntStream.range(0, 2000)
                .mapToObj(index -> Key.of("crate-" + index))
                .toList();
        keys.forEach(key -> east.putDocument(key, OTHER_BODY + key));
        TestStream.exchangeMutations(east, west);
        List<Response.Found> documents = keys.stream().map(west::getDocument).toList();
        long changeSequence = west.getStatus().changeSequence();

        advanceBothSites(LIFETIME);
        collectAndRestart(west);

        assertThat(hasSharedValue(west)).isFalse();
        assertThat(keys.stream().map(west::getDocument)).isEqualTo(documents);
        assertThat(west.getStatus().changeSequence()).isEqualTo(changeSequence);
        var table = west.getEngine().getPartition(0).getDocuments();
        assertThat(keys)
                .filteredOn(key -> table.getDocument(key).content().encoding() == Content.RAW)
                .hasSizeLessThan(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removesExpiredDictionaryOfConflictRecord(boolean isWinnerCompressed) {
        var winnerSite = isWinnerCompressed ? east : west;
        winnerSite.runFor(Duration.ofSeconds(1));
        east.putDocument(KEY, OTHER_BODY);
        west.putDocument(KEY, "raw");
        TestStream.exchangeMutations(isWinnerCompressed ? west : east, winnerSite);
        deleteAtBothSites();
        List<ConflictRecord> conflicts = winnerSite.listConflicts();

        advanceBothSites(LIFETIME);
        collectAndRestart(winnerSite);

        assertThat(hasSharedValue(winnerSite)).isFalse();
        assertThat(winnerSite.listConflicts()).isNotEmpty().isEqualTo(conflicts);
    }

    @Test
    void compressesNoNewBodyWithDictionaryThatExpiresSoon() {
        advanceBothSites(LIFETIME.minusDays(1));

        east.putDocument(KEY, BODY);

        assertThat(readStoredDocument(east).content().encoding()).isEqualTo(Content.RAW);
    }

    @Test
    void givesClientNoDictionaryThatExpiresSoon() {
        var stored = new ContentView().wrap(readStoredDocument(east).content());
        assertThat(east.getQueries().getBodyDecoder().prepareForClient(stored)).isNotNull();

        advanceBothSites(LIFETIME.minusDays(1));

        assertThat(east.getQueries().getBodyDecoder().prepareForClient(stored)).isNull();
        assertThat(stored.decodeContent().body()).asString(UTF_8).isEqualTo(BODY);
    }

    @Test
    void rewritesNothingOnFullDisk() {
        west.getContext().setMergeSpaceFinder(_ -> MergeSpace.SCARCE);

        advanceBothSites(LIFETIME);

        assertThat(readStoredDocument(west).content().encoding()).isEqualTo(BodyCompressor.ENCODING);
    }

    private void advanceBothSites(Duration duration) {
        List.of(east, west).forEach(site -> site.advanceClocks(duration));
        // A removal waits until the backlog from before its scan is trimmed.
        for (int round = 0; round < 2; round++) {
            List.of(east, west).forEach(site -> site.runFor(COLLECTION_TIME));
            TestStream.exchangeMutations(east, west);
        }
    }

    private static boolean hasSharedValue(TestSite site) {
        return listRecords(site).stream()
                .anyMatch(record -> new String(record.value(), ISO_8859_1).contains(SHARED_VALUE));
    }

    private static void putRawCopy(TestSite site) {
        var storage = site.getEngine().getPartition(0);
        var rawCopy = new Document(KEY, readStoredDocument(site).metadata(), Content.ofRaw(0, Requests.toBytes(BODY)));
        new RawCopies(storage).recordCopy(rawCopy);
        storage.getDocuments().putDocument(rawCopy);
    }

    private void deleteAtBothSites() {
        east.deleteDocument(KEY);
        TestStream.exchangeMutations(east, west);
    }

    private static void collectAndRestart(TestSite site) {
        site.runFor(COLLECTION_TIME);
        site.flushEngines();
        site.restartReplicas();
    }

    private static void writeCompressedDocument(TestSite site) {
        var context = site.getContext();
        for (int index = 0; index < 300; index++) {
            context.getDictionaries()
                    .offerSample(
                            Key.of("sample-" + index),
                            new ContentView().wrap(Content.ofRaw(0, Requests.toBytes(BODY + index))),
                            context.getMonotonicNanos());
            site.putDocument(KEY, BODY);
        }
        assertThat(readStoredDocument(site).content().encoding()).isEqualTo(BodyCompressor.ENCODING);
    }

    private static Document readStoredDocument(TestSite site) {
        return site.getEngine().getPartition(0).getDocuments().getDocument(KEY);
    }

    private static List<TableRecord> listRecords(TestSite site) {
        return site.getEngine()
                .getPartition(0)
                .getTable(Table.DICTIONARIES.getId())
                .scanRecords(new byte[0], null, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }
}

package io.twinsite.partition.dictionary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.StreamPosition;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import io.twinsite.storage.ScanOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BodyCompressionTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final String SHIPMENT =
            "{\"shipment\":%d,\"state\":\"IN_TRANSIT\",\"origin\":\"Rotterdam\",\"destination\":\"Chicago\",\"carrier\":\"Vireo Freight\",\"hazardous\":false}";
    private static final String INVOICE =
            "<invoice number='%d'><currency>EUR</currency><payment-terms>thirty days net</payment-terms><vat-exempt/></invoice>";

    private final TestSite east = new TestSite(Site.EAST);
    private final TestSite west = new TestSite(Site.WEST);
    private final String lastBody = writeDocuments(SHIPMENT);

    @Test
    void streamsCompressedBodiesAndReturnsRawOnesEverywhere() {
        assertThat(readLastMutation().content().body()).hasSizeLessThan(lastBody.length() / 3);

        TestStream.exchangeMutations(east, west);

        for (var site : List.of(east, west)) {
            site.rebuildFollower();
            site.failOver(0);
            var granted = site.executeRequest(new Request.Lock(KEY, 1)).getResponse(Response.LockGranted.class);
            assertThat(site.getBody(KEY)).isEqualTo(lastBody);
            assertThat(granted.document()).isEqualTo(site.getDocument(KEY).document());
            assertThat(site.getQueries().scanDocuments(ScanOrder.START, 1).documents())
                    .containsExactly(granted.document());
        }
    }

    @Test
    void exposesNoDictionaryAfterItsDocumentsAreDeleted() {
        east.deleteDocument(KEY);
        assertThat(countStreamedDictionaries()).isEqualTo(1);

        TestStream.exchangeMutations(east, west);

        for (var site : List.of(east, west)) {
            assertThat(site.getQueries().scanDocuments(ScanOrder.START, 10).documents())
                    .singleElement()
                    .matches(document -> document.content().getSizeBytes() == 0);
            assertThat(site.listConflicts()).isEmpty();
        }
    }

    @Test
    void trainsNoDictionaryOnValuesOfSingleDocuments() {
        var random = new SplittableRandom(1);
        List<String> secrets = random.longs(30).mapToObj("%016x"::formatted).toList();
        for (int index = 0; index < 300; index++) {
            String secret = secrets.get(index % secrets.size());
            west.putDocument(
                    Key.of("customer-" + index % secrets.size()),
                    SHIPMENT.replace("Chicago", secret).formatted(1));
        }

        assertThat(west.getPartition().getOutboundStream().readMutations(1, Integer.MAX_VALUE))
                .filteredOn(mutation -> mutation.kind() == Mutation.Kind.DICTIONARY)
                .isNotEmpty()
                .allSatisfy(entry -> assertThat(new String(entry.content().body(), ISO_8859_1))
                        .doesNotContain(secrets));
    }

    @Test
    void removesDictionaryThatNoBodyUses() {
        east.deleteDocument(KEY);
        TestStream.exchangeMutations(east, west);

        east.runFor(Duration.ofMinutes(10));

        var table = east.getContext().getStorage().getPartition(0).getTable(Table.DICTIONARIES.getId());
        assertThat(table.scanRecords(new byte[0], null, 1, 1))
                .as("dictionaries that no body uses")
                .isEmpty();
    }

    @Test
    void returnsRawBodyOfLoser() {
        west.runFor(Duration.ofSeconds(1));
        west.putDocument(KEY, "winner");

        new TestStream(east, west).deliverAll();
        west.restartReplicas();

        var conflict = west.listConflicts().getLast();
        assertThat(Requests.toText(conflict.loserContent())).isEqualTo(lastBody);
        assertThat(west.getQueries().findConflict(KEY, conflict.loserVersion())).isEqualTo(conflict);
    }

    @Test
    void recognizesImportThatRewritesCompressedBody() {
        var before = east.getMetadata(KEY);

        var written = east.executeRequest(Requests.createImport(KEY, lastBody, Condition.ofCas(before.cas())))
                .getWritten();

        assertThat(written.version()).isEqualTo(before.version());
    }

    @Test
    void addsDictionaryOnlyWhenDocumentsChange() {
        east.restartReplicas();
        writeDocuments(SHIPMENT);
        assertThat(countStreamedDictionaries()).isEqualTo(1);

        east.runFor(Duration.ofSeconds(11));
        String invoice = writeDocuments(INVOICE);

        assertThat(countStreamedDictionaries()).isEqualTo(2);
        assertThat(readLastMutation().content().body()).hasSizeLessThan(invoice.length() / 3);
    }

    @Test
    void sendsDictionaryAheadOfBacklogToWipedTarget() {
        long lastSequence = east.getStatus().lastSequence();
        var stream = east.getPartition().getOutboundStream();
        stream.startSession(new StreamPosition(0, StreamPosition.NO_BRANCH, 0));
        east.runUntilIdle();

        stream.startSession(new StreamPosition(0, StreamPosition.NO_BRANCH, lastSequence - 1));
        east.putDocument(KEY, lastBody);

        var mutations = stream.readMutations(lastSequence, Integer.MAX_VALUE);
        assertThat(mutations).extracting(Mutation::kind).containsExactly(Mutation.Kind.PUT, Mutation.Kind.PUT);
        assertThat(stream.listSessionDictionaries()).singleElement().matches(Mutation::isSessionDictionary);
        assertThat(mutations.getFirst().content().encoding()).isEqualTo(BodyCompressor.ENCODING);
        assertThat(mutations.getLast().content().encoding()).isEqualTo(BodyCompressor.ENCODING);
    }

    @Test
    void leavesLargeAndIncompressibleBodiesRaw() {
        byte[] randomBody = new byte[128 << 10];
        new SplittableRandom(1).nextBytes(randomBody);

        for (byte[] body : List.of(randomBody, new byte[Limits.MAX_BODY_BYTES])) {
            east.executeRequest(new Request.Write(KEY, new Update.Put(0, body), Condition.NONE));
            assertThat(readLastMutation().content()).isEqualTo(Content.ofRaw(0, body));
        }
    }

    @Test
    void boundsScanPagesByDecompressedSize() {
        for (int index = 0; index < 100; index++) {
            east.putDocument(Key.of("key-" + index), "x".repeat(100_000));
        }

        var keys = new ArrayList<Key>();
        long position = ScanOrder.START;
        do {
            var page = east.getQueries().scanDocuments(position, 1000);
            assertThat(page.documents()).hasSizeLessThan(50);
            page.documents().forEach(document -> keys.add(document.key()));
            position = page.nextPosition();
        } while (position != ScanOrder.END);

        assertThat(keys).hasSize(101).doesNotHaveDuplicates();
    }

    /** Writes enough documents to train and install a dictionary, and returns the last body. */
    private String writeDocuments(String format) {
        for (int index = 0; index < 300; index++) {
            // A dictionary holds only what several keys share.
            byte[] sample = format.formatted(index).getBytes(ISO_8859_1);
            east.getContext()
                    .getDictionaries()
                    .offerSample(
                            Key.of("sample-" + index),
                            new ContentView().wrap(Content.ofRaw(0, sample)),
                            east.getContext().getMonotonicNanos());
            east.putDocument(KEY, format.formatted(index));
        }
        return format.formatted(299);
    }

    private Mutation readLastMutation() {
        return east.getPartition()
                .getOutboundStream()
                .readMutations(1, Integer.MAX_VALUE)
                .getLast();
    }

    private long countStreamedDictionaries() {
        return east.getPartition().getOutboundStream().readMutations(1, Integer.MAX_VALUE).stream()
                .filter(mutation -> mutation.kind() == Mutation.Kind.DICTIONARY)
                .count();
    }
}

package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createDelete;
import static io.twinsite.partition.testing.Requests.createEdit;
import static io.twinsite.partition.testing.Requests.createImport;
import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.shard.DrainBudget;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.testing.TestSite;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small queued writes that rewrite a large body or large attributes. */
class RewriteCostTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final String LARGE_BODY = "x".repeat(1 << 20);

    private final TestSite east = new TestSite(Site.EAST);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chargesAttributeEditsForStoredOrQueuedBodyAcrossFailover(boolean isBodyQueued) {
        east.putDocument(KEY, isBodyQueued ? "{}" : LARGE_BODY);
        east.lockDocument(KEY);
        east.executeRequest(createPut(KEY, isBodyQueued ? LARGE_BODY : "{}"));
        long admittedCount = queueEdits("scan", 300);

        east.failOver(0);
        east.runFor(Duration.ofSeconds(2));
        admittedCount += queueEdits("scan", 300);

        assertThat(admittedCount).isCloseTo(countWritesWithinBudget(LARGE_BODY.length()), Offset.offset(2L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chargesImportsForStoredOrQueuedLocalAttributes(boolean isAttributeQueued) {
        var largeEdit = createEdit(KEY, AttributeEdit.ofUpsert("_import", "\"" + "x".repeat(60_000) + "\""));
        east.putDocument(KEY, "{}");
        east.executeRequest(isAttributeQueued ? new Request.Lock(KEY, 30_000) : largeEdit);
        east.executeRequest(isAttributeQueued ? largeEdit : new Request.Lock(KEY, 30_000));

        assertThat(queueEdits("_seen", 10_000)).isCloseTo(countWritesWithinBudget(60_000), Offset.offset(20L));
    }

    @Test
    void chargesEditInsideAttributeForItsParsing() {
        storeLargeAttribute();
        east.lockDocument(KEY);

        assertThat(queueEdits("_scans.first", 3_000)).isLessThan(countWritesWithinBudget(3 * 60_000));
    }

    @Test
    void boundsDrainOfEditsInsideAttributeThatHolderEnlarges() {
        east.putDocument(KEY, "{}");
        long token = east.lockDocument(KEY);
        int editCount = 1000;
        queueEdits("_scans.first", editCount);
        String json = IntStream.range(0, 7000)
                .mapToObj(index -> "\"" + Integer.toString(index, Character.MAX_RADIX) + "\":1")
                .collect(Collectors.joining(",", "{", "}"));
        var enlargement = createEdit(KEY, AttributeEdit.ofUpsert("_scans", json));

        long drainBytes = measureAllocatedBytes(new Request.Write(KEY, enlargement.update(), Condition.ofCas(token)));

        assertThat(east.getMetadata(KEY).localAttributes().findJson("_scans"))
                .isEqualTo(json.replace("}", ",\"first\":999}"));
        // An edit copies the text about 7 times. Parsing its fields would allocate 40 times its size.
        assertThat(drainBytes).as("allocated bytes of the drain").isLessThan(12L * editCount * json.length());
    }

    @Test
    void boundsDrainOfEditsInsideAttributeThatHolderMakesArray() {
        east.putDocument(KEY, "{}");
        long token = east.lockDocument(KEY);
        int editCount = 1000;
        queueEdits("_scans.first", editCount);
        String json = IntStream.range(0, 7000)
                .mapToObj(index -> "\"" + Integer.toString(index, Character.MAX_RADIX) + "\":1")
                .collect(Collectors.joining(",", "[{", "}]"));
        var replacement = createEdit(KEY, AttributeEdit.ofUpsert("_scans", json));

        long drainBytes = measureAllocatedBytes(new Request.Write(KEY, replacement.update(), Condition.ofCas(token)));

        assertThat(east.getStatus().deferredCount()).isZero();
        assertThat(east.getMetadata(KEY).localAttributes().findJson("_scans")).isEqualTo(json);
        assertThat(drainBytes).as("allocated bytes of the drain").isLessThan(4L * editCount * json.length());
    }

    @Test
    void chargesEditInsideSmallLocalAttributeForItsEnlargement() {
        east.putDocument(KEY, "{}");
        east.lockDocument(KEY);

        assertThat(queueEdits("_scans.first", 40_000))
                .isCloseTo(countWritesWithinBudget(20 << 10), Offset.offset(500L));
    }

    @Test
    void parsesAttributeOnceForAllEditsOfRequest() {
        storeLargeAttribute();
        var edits = IntStream.range(0, 16)
                .mapToObj(index -> AttributeEdit.ofUpsert("_scans." + index, "1"))
                .toArray(AttributeEdit[]::new);
        east.executeRequest(createEdit(KEY, edits));

        long oneEditBytes = measureAllocatedBytes(createEdit(KEY, edits[0]));

        assertThat(measureAllocatedBytes(createEdit(KEY, edits))).isLessThan(3 * oneEditBytes);
    }

    @Test
    void appliesInterleavedEditsOfAttributesInOrder() {
        east.putDocument(KEY, "{}");

        east.executeRequest(createEdit(
                KEY,
                AttributeEdit.ofUpsert("_a.x", "1"),
                AttributeEdit.ofUpsert("_b.x", "{\"y\":1}"),
                AttributeEdit.ofUpsert("_a.y", "2"),
                AttributeEdit.ofUpsert("_a", "{\"z\":3}"),
                AttributeEdit.ofRemove("_b.x.y"),
                AttributeEdit.ofUpsert("_a.w", "4")));

        assertThat(east.getMetadata(KEY).localAttributes().toMap())
                .isEqualTo(Map.of("_a", "{\"z\":3,\"w\":4}", "_b", "{\"x\":{}}"));
    }

    @Test
    void drainsUnchargedQueueOfEarlierReleaseWithinMemoryLimit() {
        east.putDocument(KEY, LARGE_BODY);
        storeUnchargedQueue(80);
        long maxPendingBytes = 0;

        for (int turn = 0; turn < 1000 && east.getStatus().deferredCount() > 0; turn++) {
            east.getContext().flush();
            maxPendingBytes = Math.max(
                    maxPendingBytes, east.getContext().getResourceLimits().getPendingBytes());
            east.commitEntries(Integer.MAX_VALUE);
        }

        assertThat(maxPendingBytes).isLessThan(TestSite.SETTINGS.maxPendingBytes() / 2);
        assertThat(east.getDocument(KEY).document().content().userAttributes().findJson("scan"))
                .isEqualTo("79");
    }

    @Test
    void readsLargeBodyRarelyWhileImportsDrain() {
        east.putDocument(KEY, LARGE_BODY);
        east.flushEngines();
        long token = east.lockDocument(KEY);
        assertThat(queueEdits("_seen", 2000)).isEqualTo(2000);

        assertRareBodyReads(new Request.Unlock(KEY, token));

        assertThat(east.getMetadata(KEY).localAttributes().findJson("_seen")).isEqualTo("1999");
    }

    @ParameterizedTest
    @ValueSource(strings = {"scan", "_seen"})
    void chargesHoldersWriteForContentThatItRetains(String attributeName) {
        east.putDocument(KEY, LARGE_BODY);
        long token = east.lockDocument(KEY);
        queueEdits(attributeName, 1);
        var resourceLimits = east.getContext().getResourceLimits();
        long usedBytes = 2 * TestSite.SETTINGS.maxPendingBytes();
        resourceLimits.addPendingBytes(usedBytes);

        east.submitRequest(createPut(KEY, "scan", Condition.ofCas(token)));

        assertThat(resourceLimits.getPendingBytes() - usedBytes).isLessThan(LARGE_BODY.length());
    }

    @Test
    void readsNoRetainedBodyForImportsBehindHoldersDelete() {
        east.putDocument(KEY, LARGE_BODY);
        long token = east.lockDocument(KEY);
        queueEdits("scan", 1);
        IntStream.range(0, 2000).forEach(_ -> east.executeRequest(createImport(KEY, null, Condition.NONE)));

        assertRareBodyReads(createDelete(KEY, Condition.ofCas(token)));

        assertThat(east.getStatus().conflictsLost()).isEqualTo(1);
        assertThat(east.getStatus().deferredCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"scan", "_seen"})
    void logsLocalAttributesThatHolderAddsOncePerBatch(String attributeName) {
        String json = "\"" + "x".repeat(60_000) + "\"";
        east.putDocument(KEY, "{}");
        long token = east.lockDocument(KEY);
        queueEdits(attributeName, 50);

        east.executeRequest(new Request.Write(
                KEY, createEdit(KEY, AttributeEdit.ofUpsert("_scan", json)).update(), Condition.ofCas(token)));

        assertThat(east.getLog().getEntryBytes()).isLessThan(5L * json.length());
        assertThat(east.getMetadata(KEY).localAttributes().findJson("_scan")).isEqualTo(json);
        var leaderDocument = east.getDocument(KEY);
        east.failOver(0);
        assertThat(east.getDocument(KEY)).isEqualTo(leaderDocument);
        assertThat(leaderDocument.queuedWriteCount()).isZero();
    }

    @Test
    void returnsEveryChargeWhenQueueHasDrained() {
        east.putDocument(KEY, LARGE_BODY);
        long token = east.lockDocument(KEY);
        queueEdits("scan", 10);
        east.failOver(0);
        queueEdits("scan", 10);
        east.executeRequest(new Request.Unlock(KEY, token));
        east.runFor(Duration.ofSeconds(1));
        east.lockDocument(KEY);

        assertThat(queueEdits("scan", 400)).isCloseTo(countWritesWithinBudget(LARGE_BODY.length()), Offset.offset(2L));
    }

    // Each read allocates a copy of the body.
    private void assertRareBodyReads(Request release) {
        assertThat(measureAllocatedBytes(release)).isLessThan(200L * LARGE_BODY.length());
    }

    private void storeLargeAttribute() {
        east.putDocument(KEY, "{}");
        east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert("_scans.old", "\"" + "x".repeat(60_000) + "\"")));
    }

    private long measureAllocatedBytes(Request request) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        east.executeRequest(request);
        return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    /** Commits the records that release 0.2.0 wrote for an ended lock's attribute edits, and elects a leader on them. */
    private void storeUnchargedQueue(int editCount) {
        var lockRecord = new LockRecord();
        var effects = new ArrayList<Effect>();
        for (int index = 0; index < editCount; index++) {
            var write = createEdit(KEY, AttributeEdit.ofUpsert("scan", Integer.toString(index)));
            byte[] value = DeferredWriteCodec.encodeValue(new DeferredWrite.Local(write, 0, null, 0));
            effects.add(new Effect.SetRecord(Table.QUEUES.getId(), DeferredWriteCodec.encodeKey(KEY, index), value));
            lockRecord.queuedBytes += value.length;
        }
        lockRecord.tailPosition = editCount;
        lockRecord.localWriteCount = editCount;
        effects.add(new Effect.SetRecord(Table.LOCKS.getId(), KEY.getBytes(), lockRecord.encode()));
        var header = new PartitionHeader();
        header.addValue(HeaderField.DEFERRED_COUNT, editCount);
        east.commitAndFailOver(header, effects);
    }

    private static long countWritesWithinBudget(int sizeBytes) {
        return DrainBudget.MAX_DRAIN_TIME.toNanos() / DrainBudget.estimateDrainNanos(1, sizeBytes);
    }

    /** Returns how many of the edits the queue admits. */
    private long queueEdits(String name, int editCount) {
        long oldCount = east.getStatus().deferredCount();
        for (int index = 0; index < editCount; index++) {
            east.executeRequest(createEdit(KEY, AttributeEdit.ofUpsert(name, Integer.toString(index))));
        }
        return east.getStatus().deferredCount() - oldCount;
    }
}

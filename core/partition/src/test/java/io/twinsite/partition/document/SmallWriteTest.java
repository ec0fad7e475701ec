package io.twinsite.partition.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.SmallWrite;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small write must log the same bytes, and get the same response, as the request that it stands for. */
class SmallWriteTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final List<String> NAMES = List.of("_import", "_other", "_vv");
    private static final List<String> VALUES = List.of("1", "{\"run\":\"ü\"}", "[1, 2]", "{\"a\":1,\"a\":2}", "{", "");

    private final TestSite site = new TestSite(Site.EAST);
    private final TestSite expectedSite = new TestSite(Site.EAST);
    private final ByteWriter values = new ByteWriter();
    private final SmallWrite write = new SmallWrite(values);
    private final List<Reply> replies = new ArrayList<>();
    private final List<Reply> expectedReplies = new ArrayList<>();
    private int acceptedPutCount;
    private int acceptedImportCount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void matchesRequestAmongLocksDeletesAndFailovers(long seed) {
        var random = new SplittableRandom(seed);

        for (int step = 0; step < 3000; step++) {
            runRandomStep(random);
        }
        runOnBothSites(TestSite::runUntilIdle);

        assertSitesMatch();
        assertThat(acceptedPutCount).isGreaterThan(100);
        assertThat(acceptedImportCount).isGreaterThan(20);
    }

    @Test
    void refusesImportBeyondAttributeLimit() {
        var edit = AttributeEdit.ofUpsert("tag", '"' + "x".repeat(Limits.MAX_ATTRIBUTE_BYTES - 20) + '"');
        runOnBothSites(each -> each.putDocument(KEY, "{}"));
        runOnBothSites(
                each -> each.executeRequest(Requests.createEdit(KEY, edit)).getWritten());

        write.setImport(Condition.ofCas(readCas(KEY)), "_import", true, appendValue("1".repeat(30)));
        submitWrite(KEY);
        runOnBothSites(TestSite::runUntilIdle);

        assertSitesMatch();
        assertThat(replies.getFirst().getFailure().message()).contains("attributes are too large");
    }

    private void runRandomStep(SplittableRandom random) {
        int keyIndex = random.nextInt(12);
        var key = Key.of("k" + keyIndex);
        int choice = random.nextInt(200);
        if (choice < 80) {
            String body =
                    "{\"location\":\"dock %d\"}".formatted(random.nextInt(100)).repeat(random.nextInt(8));
            write.setPut(drawCondition(random, key), random.nextInt(3), appendValue(body));
            submitWrite(key);
        } else if (choice < 160) {
            String json = VALUES.get(random.nextInt(random.nextBoolean() ? 2 : VALUES.size()));
            // A second attribute stays for ever, and makes each later import of its document read it.
            String name = NAMES.get(keyIndex < 3 ? random.nextInt(NAMES.size()) : 0);
            write.setImport(drawCondition(random, key), name, random.nextBoolean(), appendValue(json));
            submitWrite(key);
        } else if (choice < 165) {
            runOnBothSites(each -> each.submitRequest(Requests.createDelete(key, Condition.NONE)));
        } else if (choice < 167) {
            runOnBothSites(each -> each.submitRequest(new Request.Lock(key, 100)));
        } else if (choice < 168) {
            runOnBothSites(each -> each.runFor(Duration.ofSeconds(1)));
            runOnBothSites(each -> each.failOver(0));
        } else {
            runOnBothSites(each -> each.runFor(Duration.ofMillis(100)));
        }
    }

    private Condition drawCondition(SplittableRandom random, Key key) {
        return switch (random.nextInt(8)) {
            case 0 -> Condition.ABSENT;
            case 1 -> Condition.EXISTS;
            case 2 -> Condition.ofCas(1);
            case 3, 4 -> Condition.NONE;
            default -> Condition.ofCas(readCas(key));
        };
    }

    /** Returns the CAS of an uncommitted write too. */
    private long readCas(Key key) {
        return TestStream.readCas(expectedSite, key);
    }

    private int appendValue(String text) {
        byte[] bytes = Requests.toBytes(text);
        values.writeLong(-1);
        values.writeRaw(bytes, 0, bytes.length);
        return bytes.length;
    }

    private void submitWrite(Key key) {
        expectedReplies.add(expectedSite.submitRequest(write.toRequest(key)));
        var reply = new Reply();
        if (!site.getPartition().trySubmit(key, write, reply)) {
            reply = site.submitRequest(write.toRequest(key));
        } else if (write.getAttributeName() == null) {
            acceptedPutCount++;
        } else {
            acceptedImportCount++;
        }
        replies.add(reply);
        values.release();
    }

    private void runOnBothSites(Consumer<TestSite> action) {
        action.accept(site);
        action.accept(expectedSite);
    }

    private void assertSitesMatch() {
        assertThat(site.getLog().getEntries())
                .containsExactlyElementsOf(expectedSite.getLog().getEntries());
        assertThat(replies.stream().map(Reply::getResponse).toList())
                .isEqualTo(expectedReplies.stream().map(Reply::getResponse).toList());
    }
}

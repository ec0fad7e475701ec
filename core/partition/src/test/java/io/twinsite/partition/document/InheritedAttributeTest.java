package io.twinsite.partition.document;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.RecordView;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.EffectReader;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.partition.testing.Reply;
import io.twinsite.partition.testing.Requests;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class InheritedAttributeTest {
    private static final Key KEY = Key.of("pallet-7");

    private final TestSite east = new TestSite(Site.EAST);

    @Test
    void preservesAttributesThroughAnyMixOfPendingAndCommittedWrites() {
        var random = new SplittableRandom(1);
        var expected = new TreeMap<String, String>();
        east.putDocument(KEY, "first");
        for (int round = 0; round < 500; round++) {
            var replies = new ArrayList<Reply>();
            for (int step = random.nextInt(6); step >= 0; step--) {
                String name = random.nextInt(4) == 0 ? "_other" : "_import";
                if (random.nextBoolean()) {
                    replies.add(east.submitRequest(Requests.createPut(KEY, "body")));
                } else if (random.nextBoolean() && expected.remove(name) != null) {
                    replies.add(submitEdit(AttributeEdit.ofRemove(name)));
                } else {
                    expected.put(name, Integer.toString(random.nextInt()));
                    replies.add(submitEdit(AttributeEdit.ofUpsert(name, expected.get(name))));
                }
                if (random.nextInt(3) == 0) {
                    east.getContext().flush();
                    east.commitEntries(random.nextInt(2));
                }
            }
            east.runUntilIdle();

            replies.forEach(Reply::getWritten);
            assertThat(east.getMetadata(KEY).localAttributes().toMap()).isEqualTo(expected);
            east.failOver(0);
            assertThat(east.getMetadata(KEY).localAttributes().toMap()).isEqualTo(expected);
        }
    }

    @Test
    void keepsAttributeWhoseQuotedNameEqualsEditedPath() {
        east.putDocument(KEY, "first");
        submitEdit(AttributeEdit.ofUpsert("`_import.run`", "1"));
        east.runUntilIdle();

        submitEdit(AttributeEdit.ofUpsert("_import.run", "2"));
        east.runUntilIdle();

        assertThat(east.getMetadata(KEY).localAttributes().toMap()).containsOnlyKeys("_import", "_import.run");
    }

    @Test
    void logsInheritanceInsteadOfAttributes() {
        var site = new TestSite(Site.EAST);
        site.putDocument(KEY, "first");
        site.executeRequest(Requests.createImport(KEY, null, Condition.EXISTS));

        site.putDocument(KEY, "second");

        var record = new RecordView();
        var effects = new EffectReader(EntryCodec.readHeader(site.getLog().getLastEntry(), new PartitionHeader()));
        assertThat(effects.readNext(record)).isEqualTo(DocumentEffect.LOCAL_WRITE);
        assertThat(record.inheritsAttributes()).isTrue();
    }

    /** The stream's metadata read returns the CAS of an uncommitted write too. */
    private Reply submitEdit(AttributeEdit edit) {
        long cas = TestStream.readCas(east, KEY);
        return east.submitRequest(new Request.Write(KEY, new Update.Edit(List.of(edit), null), Condition.ofCas(cas)));
    }
}

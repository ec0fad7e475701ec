package io.twinsite.partition.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.RecordView;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.EffectReader;
import io.twinsite.partition.state.EntryCodec;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ReleasedEntriesTest {
    private static final int PARTITION = 200;
    private static final Key KEY = Key.of("pallet-7");
    private static final DocumentMetadata METADATA = new DocumentMetadata(
            new Version(1000, Site.WEST),
            new VersionVector(7, 8),
            false,
            1003,
            11,
            Attributes.EMPTY.withAttribute("_import", "1"));
    private static final Content CONTENT =
            new Content(Content.JSON_FLAGS, 1, "body".getBytes(UTF_8), Attributes.EMPTY.withAttribute("tag", "2"));

    /** Encoded by release 0.3.0: each effect on a document, and a table row after the first. */
    private static final byte[] RELEASED_ENTRY = HexFormat.of()
            .parseHex("030216010870616c6c65742d370000000000000007000000000000000802e00700030b0a075f696d706f727401310201"
                    + "04626f6479060374616701320905060201010102020870616c6c65742d370000000000000007000000000000000802e0"
                    + "0700030b0a075f696d706f72740131020104626f647906037461670132030870616c6c65742d37000000000000000700"
                    + "0000000000000802e00700030b0a075f696d706f7274013101030870616c6c65742d3700000000000000070000000000"
                    + "00000802e00700030b0a075f696d706f7274013100140870616c6c65742d370000000000000007000000000000000802"
                    + "e00700030b0a075f696d706f727401310d0870616c6c65742d370b");

    private final byte[] entry = ReleasedEntries.convertEntry(PARTITION, RELEASED_ENTRY);

    @Test
    void convertsEveryDocumentEffectToRecord() {
        var header = new PartitionHeader();
        var effects = new ArrayList<DocumentEffect>();
        var record = new RecordView();

        for (var reader = new EffectReader(EntryCodec.readHeader(entry, header)); reader.hasNext(); ) {
            var effect = reader.readNext(record);
            if (effect != null) {
                effects.add(effect);
                assertRecordMatches(effect, record);
            }
        }

        assertThat(effects)
                .containsExactlyElementsOf(EnumSet.range(DocumentEffect.LOCAL_WRITE, DocumentEffect.REMOVAL));
        assertThat(header.getValue(HeaderField.CHANGE_SEQUENCE)).isEqualTo(11);
    }

    @Test
    void keepsStreamPositionsAndTableRows() {
        assertThat(EntryCodec.readLocalWrites(entry))
                .containsExactly(Mutation.ofWrite(9, new Document(KEY, METADATA, CONTENT), 5));
        assertThat(EntryCodec.readEffects(entry))
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(new Effect.SetRecord(2, new byte[] {1}, new byte[] {2}));
    }

    @Test
    void returnsEntryOfCurrentFormatUnchanged() {
        assertThat(ReleasedEntries.convertEntry(PARTITION, entry)).isSameAs(entry);
    }

    private static void assertRecordMatches(DocumentEffect effect, RecordView record) {
        assertThat(record.isHeadIntact() && record.isBodyIntact()).isTrue();
        assertThat(record.getPartition()).isEqualTo(PARTITION);
        assertThat(record.getKey()).isEqualTo(KEY);
        assertThat(record.getChangeSequence()).isEqualTo(11);
        if (effect != DocumentEffect.REMOVAL) {
            assertThat(record.decodeDocument())
                    .isEqualTo(new Document(KEY, METADATA, effect.isWrite() ? CONTENT : Content.EMPTY));
        }
    }
}

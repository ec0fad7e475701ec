package io.twinsite.partition.proposal;

import static io.twinsite.partition.proposal.PendingDocuments.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Attributes;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ContentView;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.state.DocumentEffect;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.EntryCodec;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PendingDocumentsTest {
    private static final List<DocumentEffect> EFFECTS = List.of(DocumentEffect.values());
    private static final Attributes ATTRIBUTES = Attributes.EMPTY.withAttribute("_import", "1");

    private final PendingDocuments documents = new PendingDocuments();
    private final ArrayDeque<PendingEntry> proposedEntries = new ArrayDeque<>();
    private final ArrayDeque<AddedEffect> expectedEffects = new ArrayDeque<>();
    private PendingEntry openEntry = new PendingEntry(new ByteWriter());

    private record AddedEffect(long number, DocumentEffect effect, Key key) {}

    @ParameterizedTest
    @ValueSource(ints = {3, 100, 5000})
    void findsNewestEffectAndContentThroughProposalsCommitsAndOmissions(int keyCount) {
        var random = new SplittableRandom(keyCount);
        for (int step = 0; step < 20_000; step++) {
            var key = Key.of("k" + random.nextInt(keyCount));
            assertFindsNewestEffects(key);
            int choice = random.nextInt(100);
            if (choice < 5) {
                proposeOpenEntry();
            } else if (choice < 15 && step % 5000 > 2000 && !proposedEntries.isEmpty()) {
                commitOldestEntry();
            } else if (choice >= 15 && choice < 20) {
                var _ = SupersededAttributes.omitAttributes(openEntry, key, documents);
            } else if (choice >= 20 && choice < 25) {
                EntryCodec.writeEffect(new Effect.SetRecord(1, key.getBytes(), null), openEntry.getEffects());
            } else {
                addEffect(EFFECTS.get(random.nextInt(EFFECTS.size())), key);
            }
        }
    }

    @Test
    void distinguishesKeysWithEqualHashes() {
        var keysByHash = new HashMap<Integer, Key>();
        var random = new SplittableRandom(1);
        Key key;
        Key collidingKey;
        do {
            key = Key.of("k" + random.nextLong());
            collidingKey = keysByHash.put(key.getScanHash(), key);
        } while (collidingKey == null);

        addEffect(DocumentEffect.REPLICATED_WRITE, key);
        addEffect(DocumentEffect.IMPORT, collidingKey);

        assertFindsNewestEffects(key);
        assertFindsNewestEffects(collidingKey);
    }

    private void addEffect(DocumentEffect effect, Key key) {
        long number = documents.getNextNumber();
        var metadata = new DocumentMetadata(Version.NONE, VersionVector.EMPTY, false, number, 0, ATTRIBUTES);
        var writer = openEntry.getEffects();
        int offset = writer.getSize();
        EntryCodec.writeDocumentEffect(
                effect, 0, key, metadata, effect.hasContent() ? new ContentView() : null, writer);
        if (effect == DocumentEffect.LOCAL_WRITE) {
            EntryCodec.writeStreamPosition(number, 0, writer);
        }
        var _ = documents.addEffect(effect, key, openEntry, offset);
        openEntry.documentEffectCount++;
        expectedEffects.add(new AddedEffect(number, effect, key));
    }

    private void proposeOpenEntry() {
        var header = new ByteWriter();
        header.writeVarLong(documents.getNextNumber());
        var effects = openEntry.getEffects();
        openEntry.sealPayload(header, new byte[header.getSize() + effects.getSize() + 1]);
        effects.release();
        proposedEntries.add(openEntry);
        openEntry = new PendingEntry(effects);
    }

    private void commitOldestEntry() {
        var entry = proposedEntries.remove();
        documents.removeEffects(entry.documentEffectCount);
        for (int index = 0; index < entry.documentEffectCount; index++) {
            expectedEffects.remove();
        }
        entry.releaseBytes();
    }

    private void assertFindsNewestEffects(Key key) {
        long number = documents.findEffect(key);
        assertViewsNewest(number, key, _ -> true);
        if (number != NOT_FOUND) {
            assertThat(documents.getViewedRecord().decodeMetadata().localAttributes())
                    .isEqualTo(ATTRIBUTES);
        }
        assertViewsNewest(documents.findContentEffect(key), key, effect -> !effect.keepsContent());
    }

    private void assertViewsNewest(long number, Key key, Predicate<DocumentEffect> filter) {
        var expected = expectedEffects.reversed().stream()
                .filter(added -> added.key().equals(key) && filter.test(added.effect()))
                .findFirst();
        assertThat(number).isEqualTo(expected.map(AddedEffect::number).orElse(NOT_FOUND));
        expected.ifPresent(added -> {
            assertThat(documents.getViewedEffect()).isEqualTo(added.effect());
            assertThat(documents.getViewedRecord().getCas()).isEqualTo(added.number());
        });
    }
}

package io.twinsite.partition.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.keyvalue.KeySpace;
import org.junit.jupiter.api.Test;

class InterruptedEntryTest {
    private final TestSite site = new TestSite(Site.EAST);

    @Test
    void keepsHeaderOfAppliedIndexWhenEntryMeetsDamage() {
        site.putDocument(Key.of("k"), "body");
        var state = new AppliedState(0, site.getContext());
        var storage = state.getStorage();
        var mutation =
                storage.getMutationLog().readMutations(1, Integer.MAX_VALUE).getLast();
        site.flushEngines();
        site.getKeyValueStore().damageValue(new KeySpace(0, KeySpace.MUTATIONS).createKey(mutation.sequence()));
        long expectedIndex = storage.getAppliedIndex();
        var expectedHeader = new PartitionHeader();
        expectedHeader.copyFrom(state.getHeader());
        var newHeader = new PartitionHeader();
        newHeader.copyFrom(expectedHeader);
        newHeader.setValue(HeaderField.DISCARDED_SEQUENCE, mutation.sequence());
        newHeader.resetCounter(HeaderField.DOCUMENT_COUNT);

        var writer = new ByteWriter();
        EntryCodec.writeHeader(expectedHeader, newHeader, writer);
        EntryCodec.writeEffect(new Effect.ReplaceMutation(mutation), writer);

        assertThatThrownBy(() -> state.applyEntry(
                        expectedIndex + 1, writer.getBuffer(), writer.getSize(), /* isLogPayload= */ false))
                .isInstanceOf(DamagedPartitionException.class);

        assertThat(storage.getAppliedIndex()).isEqualTo(expectedIndex);
        assertThat(state.getHeader()).usingRecursiveComparison().isEqualTo(expectedHeader);
    }

    @Test
    void appendsMutationOnceWhenInterruptedEntryIsRepeated() {
        site.putDocument(Key.of("k"), "body");
        var state = new AppliedState(0, site.getContext());
        var log = state.getStorage().getMutationLog();
        var stored = log.readMutations(1, Integer.MAX_VALUE).getLast();
        var appended = new Mutation(
                stored.sequence() + 1,
                stored.kind(),
                stored.key(),
                stored.version(),
                stored.vector(),
                stored.content(),
                0);
        site.flushEngines();
        byte[] chunkKey = new KeySpace(0, KeySpace.MUTATIONS).createKey(stored.sequence());
        byte[] chunk = site.getKeyValueStore().getValue(chunkKey);
        site.getKeyValueStore().damageValue(chunkKey);
        var writer = new ByteWriter();
        EntryCodec.writeHeader(state.getHeader(), state.getHeader(), writer);
        EntryCodec.writeEffect(new Effect.AppendMutation(appended), writer);
        EntryCodec.writeEffect(new Effect.ReplaceMutation(stored), writer);
        long index = state.getStorage().getAppliedIndex() + 1;
        assertThatThrownBy(
                        () -> state.applyEntry(index, writer.getBuffer(), writer.getSize(), /* isLogPayload= */ false))
                .isInstanceOf(DamagedPartitionException.class);

        site.getKeyValueStore().putValue(chunkKey, chunk);
        state.reloadHeader();
        state.applyEntry(index, writer.getBuffer(), writer.getSize(), /* isLogPayload= */ false);

        assertThat(log.readMutations(stored.sequence(), Integer.MAX_VALUE)).containsExactly(stored, appended);
    }
}

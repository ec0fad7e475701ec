package io.twinsite.partition.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.storage.DamagedPartitionException;
import io.twinsite.storage.keyvalue.KeySpace;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InterruptedEntryTest {
    private final TestSite site = new TestSite(Site.EAST);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsHeaderOfAppliedIndexWhenEntryMeetsDamage(boolean isLeader) {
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
        newHeader.setValue(HeaderField.DOCUMENT_COUNT, 0);
        List<Effect> effects = List.of(new Effect.ReplaceMutation(mutation));
        var writer = new ByteWriter();
        EntryCodec.writeEntry(ClusterVersion.V2, expectedHeader, newHeader, effects, writer);

        assertThatThrownBy(() -> state.applyEntry(expectedIndex + 1, writer.toByteArray(), isLeader ? effects : null))
                .isInstanceOf(DamagedPartitionException.class);

        assertThat(storage.getAppliedIndex()).isEqualTo(expectedIndex);
        assertThat(state.getHeader()).usingRecursiveComparison().isEqualTo(expectedHeader);
    }
}

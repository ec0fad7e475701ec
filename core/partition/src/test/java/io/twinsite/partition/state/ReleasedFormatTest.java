package io.twinsite.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Site;
import io.twinsite.partition.migration.ReleasedEntries;
import io.twinsite.partition.testing.TestSite;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.1.0 neither logs nor stores the change sequences of the tombstones that it removes. */
class ReleasedFormatTest {
    private static final long CHANGE_SEQUENCE = 40;

    private final TestSite site = new TestSite(Site.EAST);

    static List<Arguments> listNonZeroFields() {
        return List.of(
                Arguments.of(HeaderField.PURGE_FLOOR, 40),
                Arguments.of(HeaderField.COPY_START_CHANGE, 40),
                Arguments.of(HeaderField.DOCUMENT_COUNT, 0));
    }

    @ParameterizedTest
    @MethodSource("listNonZeroFields")
    void assumesEveryChangeWasRemovedOnlyIfHeaderShowsPurgeOrRebuild(HeaderField.Numeric field, long expectedSequence) {
        var state = openReleasedState(field);

        assertThat(state.getChangeFeed().getRemovedSequence()).isEqualTo(expectedSequence);
    }

    @Test
    void assumesReleasedLeaderRemovedLatestChange() {
        var state = openReleasedState(HeaderField.DOCUMENT_COUNT);

        // Format version, no header difference, REMOVE_DOCUMENT, key "k".
        applyReleasedEntry(state, "01" + "00" + "04" + "016b");

        assertThat(state.getChangeFeed().getRemovedSequence()).isEqualTo(CHANGE_SEQUENCE);
    }

    /** The first entry is of release 0.1.1, in which a record of table 9 precedes the removal. */
    @ParameterizedTest
    @ValueSource(strings = {"010006090008000000000000000704016B", "02000D016B07"})
    void readsChangeSequenceOfRemoval(String entryHex) {
        var state = openReleasedState(HeaderField.DOCUMENT_COUNT);

        applyReleasedEntry(state, entryHex);

        assertThat(state.getChangeFeed().getRemovedSequence()).isEqualTo(7);
    }

    private AppliedState openReleasedState(HeaderField.Numeric nonZeroField) {
        var header = new PartitionHeader();
        header.setValue(HeaderField.CHANGE_SEQUENCE, CHANGE_SEQUENCE);
        switch (nonZeroField) {
            case HeaderField.Counter counter -> header.addValue(counter, 1);
            case HeaderField.Assignable field -> header.setValue(field, 1);
        }
        var storage = site.getContext().getStorage().getPartition(0);
        storage.setHeaderEncoder(() -> encodeReleasedHeader(header));
        storage.markApplied(1);
        return new AppliedState(0, site.getContext());
    }

    private static byte[] encodeReleasedHeader(PartitionHeader header) {
        var writer = new ByteWriter();
        writer.writeByte(1);
        header.writeDelta(new PartitionHeader(), writer);
        return writer.toByteArray();
    }

    private static void applyReleasedEntry(AppliedState state, String entryHex) {
        byte[] entry = ReleasedEntries.convertEntry(0, HexFormat.of().parseHex(entryHex));
        state.applyEntry(2, entry, entry.length, /* isLogPayload= */ false);
    }
}

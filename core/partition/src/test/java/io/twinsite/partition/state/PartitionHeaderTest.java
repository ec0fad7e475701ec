package io.twinsite.partition.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.RecoveryState;
import org.junit.jupiter.api.Test;

class PartitionHeaderTest {
    private static final String STORED_FIELD_ORDER = """
            HYBRID_CLOCK CHANGE_SEQUENCE LAST_SEQUENCE TRIMMED_SEQUENCE CHECKPOINT DOCUMENT_COUNT ELAPSED_CLOCK
            TOMBSTONE_COUNT LOCK_COUNT DEFERRED_COUNT CONFLICT_COUNT CONFLICTS_LOST CONFLICTS_WON PURGE_FLOOR
            INBOUND_VERDICT_FLOOR OUTBOUND_STREAM_ID INBOUND_STREAM_ID INBOUND_BRANCH_ID BRANCH_ID BRANCH_LIMIT
            STREAM_START RECOVERY_EPOCH RECOVERY_STATE MERGE_REQUEST_PENDING PEER_STREAM_STATE MERGE_SEND_STEP
            MERGE_RECEIVE_STEP MERGE_SCAN_POSITION COPY_START_CHANGE DISCARDED_SEQUENCE MISSING_BODY_COUNT
            STREAM_PAUSED BANDWIDTH_LIMIT VERIFIED_STREAM_ID RECEIVED_STREAM_ID LOCAL_VERDICT_FLOOR
            LOCAL_CONFLICT_COUNT ELAPSED_CLOCK_OFFSET ELAPSED_CLOCK_BOOT_ID BRANCH_END_TIMESTAMP RETAINED_TIMESTAMP
            HISTORY_LOSS_MILLIS CAS_FLOOR FUTURE_VERSION_LIMIT CLOCK_RETURN_ID PEER_CLOCK_RETURN_ID
            FLOOR_LIMIT_PERIOD_END FLOOR_LIMIT_CURRENT_OFFSET FLOOR_LIMIT_PREVIOUS_OFFSET FIRST_INDEXED_CONFLICT
            RETAINED_PURGE_FLOOR FEED_EPOCH_ID REINSERTED_TIMESTAMP IS_BRANCH_REPORTED RETURNED_TIMESTAMP
            IS_HISTORY_CONFIRMED RESTART_CHANGE_SEQUENCE RESTART_TIMESTAMP MAY_HAVE_FORKED UNPROVEN_PURGE_TIMESTAMP
            FIRST_APPENDED_CONFLICT CONFLICT_ZONES_END
            """;

    private final PartitionHeader header = new PartitionHeader();

    @Test
    void assignsEachFieldItsStoredIndex() throws IllegalAccessException {
        var namesByIndex = new String[HeaderField.FIELD_COUNT];

        for (var constant : HeaderField.class.getFields()) {
            if (constant.get(null) instanceof HeaderField field) {
                assertThat(namesByIndex[field.index()])
                        .as("field with the index of %s", constant.getName())
                        .isNull();
                namesByIndex[field.index()] = constant.getName();
            }
        }

        assertThat(String.join(" ", namesByIndex)).isEqualToNormalizingWhitespace(STORED_FIELD_ORDER);
    }

    @Test
    void storesFlagAsOne() {
        header.setValue(HeaderField.STREAM_PAUSED, true);

        assertThat(header.getValue(HeaderField.STREAM_PAUSED)).isTrue();
        assertStoredCode(HeaderField.STREAM_PAUSED, 1);
    }

    @Test
    void storesEnumConstantsWithReleasedCodes() {
        assertCodeOrder(
                HeaderField.RECOVERY_STATE,
                RecoveryState.NONE,
                RecoveryState.ASSISTING,
                RecoveryState.RECOVERING,
                RecoveryState.REBUILDING);
        assertCodeOrder(
                HeaderField.MERGE_SEND_STEP,
                MergeStep.DONE,
                MergeStep.WAITING,
                MergeStep.TRANSFERRING,
                MergeStep.DRAINING,
                MergeStep.SENT);
        assertCodeOrder(
                HeaderField.PEER_STREAM_STATE,
                PeerStreamState.UNCHANGED,
                PeerStreamState.PEER_REPLACED,
                PeerStreamState.ONLY_PEER_REPLACED);
    }

    @Test
    void rejectsUnknownEnumCode() {
        header.applyDelta(new ByteReader(encodeDelta(HeaderField.RECOVERY_STATE, 4)));

        assertThatThrownBy(() -> header.getValue(HeaderField.RECOVERY_STATE))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("code=4");
    }

    @SafeVarargs
    private <E extends Enum<E>> void assertCodeOrder(HeaderField.Enumerated<E> field, E... constants) {
        header.copyFrom(new PartitionHeader());
        for (int code = 0; code < constants.length; code++) {
            header.setValue(field, constants[code]);
            assertThat(header.getValue(field)).isEqualTo(constants[code]);
            assertStoredCode(field, code);
        }
    }

    private void assertStoredCode(HeaderField field, long expectedCode) {
        var writer = new ByteWriter();
        header.writeDelta(new PartitionHeader(), writer);
        assertThat(writer.toByteArray()).isEqualTo(encodeDelta(field, expectedCode));
    }

    private static byte[] encodeDelta(HeaderField field, long code) {
        if (code == 0) {
            return new byte[] {0};
        }
        var writer = new ByteWriter();
        writer.writeVarLong(1L << field.index());
        writer.writeVarLong(code << 1);
        return writer.toByteArray();
    }
}

package io.twinsite.partition.recovery;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;

/**
 * The content of a {@link Mutation.Kind#MERGE_CONTROL} entry. The stream IDs tell a current entry from one that a
 * restored log repeats.
 */
record MergeControl(int step, long senderStreamId, long receiverStreamId, long purgeFloor) {
    /** The sender has a new stream ID, and starts no more purges. */
    static final int REQUEST = 1;
    /** The sender starts no more purges, has resolved all the receiver's earlier entries, and now sends its documents. */
    static final int BEGIN = 2;
    /** The sender has sent all its documents. */
    static final int END = 3;
    /** As {@link #REQUEST}, but the receiver too went backward at some time after the sender's state was written. */
    static final int MUTUAL_REQUEST = 4;
    /** The sender has applied all the receiver's documents, so its later writes are newer than them. */
    static final int APPLIED = 5;

    private static final Key ENTRY_KEY = Key.of("merge");

    static MergeControl decode(Mutation entry) {
        var reader = new ByteReader(entry.content().body());
        return new MergeControl(reader.readByte(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    static void appendStep(LeaderState state, int step) {
        var writer = new ByteWriter();
        writer.writeByte(step);
        writer.writeLong(state.getValue(HeaderField.OUTBOUND_STREAM_ID));
        writer.writeLong(state.getValue(HeaderField.INBOUND_STREAM_ID));
        writer.writeLong(state.getValue(HeaderField.PURGE_FLOOR));
        state.appendMutation(
                Mutation.Kind.MERGE_CONTROL,
                ENTRY_KEY,
                Version.NONE,
                VersionVector.EMPTY,
                Content.ofRaw(0, writer.toByteArray()));
    }
}

package io.twinsite.recovery.resync;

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
 *
 * @param argument the sender's purge floor, unless {@code step} defines another value
 */
record MergeControl(int step, long senderStreamId, long receiverStreamId, long argument) {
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

    /** Carries the sender's {@link HeaderField#CLOCK_RETURN_ID}. */
    static final int CLOCK_RETURN = 6;

    /** Carries the sender's {@link HeaderField#PEER_CLOCK_RETURN_ID}. */
    static final int CLOCK_RETURN_ECHO = 7;

    /** Carries the sender's floor limit. */
    static final int FLOOR_LIMIT = 8;

    private static final Key ENTRY_KEY = Key.of("merge");

    /** Is never current, because no stream ID is negative. */
    private static final MergeControl IGNORED = new MergeControl(REQUEST, -1, -1, 0);

    static MergeControl decode(Mutation entry) {
        var reader = new ByteReader(entry.content().body());
        return new MergeControl(reader.readByte(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    /** Returns whether the entry belongs to both of the receiver's present streams. */
    boolean isCurrent(LeaderState state) {
        return senderStreamId == state.getValue(HeaderField.INBOUND_STREAM_ID)
                && receiverStreamId == state.getValue(HeaderField.OUTBOUND_STREAM_ID);
    }

    static void appendStep(LeaderState state, int step) {
        appendStep(state, step, state.getValue(HeaderField.PURGE_FLOOR));
    }

    static void appendStep(LeaderState state, int step, long argument) {
        var control = new MergeControl(
                step,
                state.getValue(HeaderField.OUTBOUND_STREAM_ID),
                state.getValue(HeaderField.INBOUND_STREAM_ID),
                argument);
        control.appendTo(state);
    }

    static void appendIgnoredEntry(LeaderState state) {
        IGNORED.appendTo(state);
    }

    static Mutation createIgnoredEntry(long sequence, long createdMillis) {
        Content content = IGNORED.encodeContent();
        return new Mutation(
                sequence,
                Mutation.Kind.MERGE_CONTROL,
                ENTRY_KEY,
                Version.NONE,
                VersionVector.EMPTY,
                content,
                createdMillis);
    }

    private void appendTo(LeaderState state) {
        state.appendMutation(
                Mutation.Kind.MERGE_CONTROL, ENTRY_KEY, Version.NONE, VersionVector.EMPTY, encodeContent());
    }

    private Content encodeContent() {
        var writer = new ByteWriter();
        writer.writeByte(step);
        writer.writeLong(senderStreamId);
        writer.writeLong(receiverStreamId);
        writer.writeLong(argument);
        return Content.ofRaw(0, writer.toByteArray());
    }
}

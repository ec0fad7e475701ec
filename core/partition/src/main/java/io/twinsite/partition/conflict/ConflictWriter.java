package io.twinsite.partition.conflict;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import org.jspecify.annotations.Nullable;

/** Adds records to the conflict log, in the same Raft entry as the decision that they record. */
public final class ConflictWriter {
    private static final byte[] NO_VALUE = {};

    private final LeaderState state;

    public ConflictWriter(LeaderState state) {
        this.state = state;
    }

    /** Records a local write that loses to a lock holder's. Null {@code loserContent} means a delete. */
    public void recordLoss(
            Key key,
            Version loserVersion,
            VersionVector loserVector,
            @Nullable Content loserContent,
            Version winnerVersion,
            VersionVector winnerVector) {
        addRecord(new ConflictRecord(
                key,
                state.getContext().getSite(),
                state.getContext().getWallMillis(),
                loserVersion,
                loserVector,
                loserContent == null,
                ConflictRecord.BodyState.PRESENT,
                loserContent == null ? Content.EMPTY : loserContent,
                ConflictRecord.Reason.LOCK_HOLDER,
                winnerVersion,
                winnerVector));
    }

    /** Adds a record whose ID the log does not hold yet. */
    public void addRecord(ConflictRecord conflict) {
        byte[] id = ConflictKeys.encodeId(conflict.key(), conflict.loserVersion());
        putRecord(id, conflict);
        state.putRecord(Table.CONFLICTS_BY_TIME, ConflictKeys.encodeTimeKey(conflict.detectedMillis(), id), NO_VALUE);
        state.addValue(HeaderField.CONFLICT_COUNT, 1);
        if (conflict.loserVersion().site() == state.getContext().getSite()) {
            state.addValue(HeaderField.LOCAL_CONFLICT_COUNT, 1);
        }
        state.addValue(HeaderField.CONFLICTS_LOST, 1);
        state.getContext().countEvent(StoreCounter.CONFLICTS_LOST);
    }

    public boolean hasRecord(Key key, Version loserVersion) {
        return state.getRecord(Table.CONFLICTS, ConflictKeys.encodeId(key, loserVersion)) != null;
    }

    /** Stores the pending body of a record, unless it was purged. Null {@code loserContent} means discarded. */
    public void completeRecord(Key key, Version loserVersion, @Nullable Content loserContent) {
        byte[] id = ConflictKeys.encodeId(key, loserVersion);
        byte[] value = state.getRecord(Table.CONFLICTS, id);
        if (value != null) {
            var conflict = ConflictRecord.readFrom(new ByteReader(value));
            putRecord(
                    id,
                    loserContent == null
                            ? conflict.withLoserContent(ConflictRecord.BodyState.DISCARDED, Content.EMPTY)
                            : conflict.withLoserContent(ConflictRecord.BodyState.PRESENT, loserContent));
        }
    }

    private void putRecord(byte[] id, ConflictRecord conflict) {
        var writer = new ByteWriter();
        conflict.writeTo(writer);
        state.putRecord(Table.CONFLICTS, id, writer.toByteArray());
    }
}

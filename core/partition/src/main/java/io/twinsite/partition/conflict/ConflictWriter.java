package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.shard.StoreCounter;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.Table;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Adds records to the conflict log, in the same Raft entry as the decision that they record. */
public final class ConflictWriter {

    private final LeaderState state;
    private final WinnerStore winners;
    private final ConflictAges ages;

    public ConflictWriter(LeaderState state) {
        this.state = state;
        this.winners = new WinnerStore(state);
        this.ages = new ConflictAges(state);
    }

    ConflictAges getAges() {
        return ages;
    }

    public WinnerStore getWinners() {
        return winners;
    }

    /** Records a local write from a lock's queue. Null {@code loserContent} means a delete. */
    public void recordLoss(
            Key key,
            Version loserVersion,
            ConflictRecord.BodyState bodyState,
            @Nullable Content loserContent,
            ConflictRecord.Reason reason,
            Version winnerVersion,
            VersionVector winnerVector) {
        addRecord(new ConflictRecord(
                key,
                state.getContext().getSite(),
                state.getContext().getWallMillis(),
                loserVersion,
                winnerVector.withVersion(loserVersion),
                loserContent == null,
                bodyState,
                loserContent == null ? Content.EMPTY : loserContent,
                reason,
                winnerVersion,
                winnerVector,
                WinnerContent.NOT_RECORDED));
    }

    /** Adds a record whose ID the log does not hold yet, and its winner's content. */
    public void addRecord(ConflictRecord conflict) {
        insertRecord(conflict, sequence -> winners.addReference(conflict.key(), conflict.winnerVersion(), sequence));
    }

    /** Adds a discarded replica's record with its own winner, unless the log holds it. */
    public void reinsertRecord(ConflictRecord conflict) {
        byte[] value = state.getRecord(Table.CONFLICTS, ConflictKeys.encodeId(conflict.key(), conflict.loserVersion()));
        if (value == null) {
            // With its old time, the purge after an earlier export would remove a record that the export lacks.
            insertRecord(
                    conflict.withDetectedMillis(state.getContext().getWallMillis()),
                    sequence -> winners.addReference(
                            conflict.key(), conflict.winnerVersion(), sequence, conflict::winnerContent));
        } else if (conflict.bodyState() == ConflictRecord.BodyState.PRESENT
                && StoredConflict.decode(value).conflict().bodyState() == ConflictRecord.BodyState.DISCARDED) {
            completeRecord(conflict.key(), conflict.loserVersion(), conflict.loserContent());
        }
    }

    private void insertRecord(ConflictRecord conflict, LongFunction<WinnerStore.Reference> winnerWriter) {
        byte[] id = ConflictKeys.encodeId(conflict.key(), conflict.loserVersion());
        long sequence = state.incrementSequence(HeaderField.CONFLICTS_LOST);
        ages.registerRecord(sequence, conflict.detectedMillis());
        var stored = addReferences(id, conflict, sequence, winnerWriter.apply(sequence));
        state.putRecord(Table.CONFLICTS, id, stored.encode());
        state.putRecord(
                Table.CONFLICTS_BY_TIME,
                ConflictKeys.encodeTimeKey(conflict.detectedMillis(), id),
                stored.references().encode());
        state.addValue(HeaderField.CONFLICT_COUNT, 1);
        if (conflict.loserVersion().site() == state.getContext().getSite()) {
            state.addValue(HeaderField.LOCAL_CONFLICT_COUNT, 1);
        }
        state.getContext().countEvent(StoreCounter.CONFLICTS_LOST);
    }

    public boolean hasRecord(Key key, Version loserVersion) {
        return state.getRecord(Table.CONFLICTS, ConflictKeys.encodeId(key, loserVersion)) != null;
    }

    /** Returns the record of {@code loserVersion}, which must exist, without its winner's content. */
    public ConflictRecord getRecord(Key key, Version loserVersion) {
        byte[] value = state.getRecord(Table.CONFLICTS, ConflictKeys.encodeId(key, loserVersion));
        return StoredConflict.decode(Objects.requireNonNull(value)).conflict();
    }

    /** Returns whether a purge may have removed a record that is dated {@code detectedMillis}. */
    public boolean isInPurgedRange(long detectedMillis) {
        return PurgedRanges.decodeRanges(state.getRecord(Table.PURGED_RANGES, PurgedRanges.RECORD_KEY)).stream()
                .anyMatch(range -> range.sinceMillis() <= detectedMillis && detectedMillis < range.untilMillis());
    }

    /** Stores the pending body of a record, unless it was purged. Null {@code loserContent} means discarded. */
    public void completeRecord(Key key, Version loserVersion, @Nullable Content loserContent) {
        byte[] id = ConflictKeys.encodeId(key, loserVersion);
        byte[] value = state.getRecord(Table.CONFLICTS, id);
        if (value != null) {
            var stored = StoredConflict.decode(value);
            var conflict = loserContent == null
                    ? stored.conflict().withLoserContent(ConflictRecord.BodyState.DISCARDED, Content.EMPTY)
                    : stored.conflict().withLoserContent(ConflictRecord.BodyState.PRESENT, loserContent);
            state.putRecord(Table.CONFLICTS, id, new StoredConflict(conflict, stored.references()).encode());
        }
    }

    private StoredConflict addReferences(
            byte[] id, ConflictRecord conflict, long sequence, WinnerStore.Reference winner) {
        state.putRecord(Table.CONFLICTS_BY_SEQUENCE, ConflictKeys.encodeSequenceKey(sequence), id);
        if (state.getValue(HeaderField.FIRST_INDEXED_CONFLICT) == 0) {
            state.setValue(HeaderField.FIRST_INDEXED_CONFLICT, sequence);
        }
        return new StoredConflict(
                conflict.withContents(
                        conflict.bodyState(),
                        conflict.loserContent(),
                        new WinnerContent(winner.state(), Content.EMPTY)),
                new ConflictReferences(sequence, winner.winnerId()));
    }
}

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
    private final ZoneBuilder zones;

    public ConflictWriter(LeaderState state) {
        this.state = state;
        this.winners = new WinnerStore(state);
        this.ages = new ConflictAges(state);
        this.zones = new ZoneBuilder(state);
    }

    ZoneBuilder getZones() {
        return zones;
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
        var stored = StoredConflict.findRecord(state, ConflictKeys.encodeId(conflict.key(), conflict.loserVersion()));
        if (stored == null) {
            // With its old time, the purge after an earlier export would remove a record that the export lacks.
            insertRecord(
                    conflict.withDetectedMillis(state.getContext().getWallMillis()),
                    sequence -> winners.addReference(
                            conflict.key(), conflict.winnerVersion(), sequence, conflict::winnerContent));
        } else if (conflict.bodyState() == ConflictRecord.BodyState.PRESENT
                && stored.conflict().bodyState() == ConflictRecord.BodyState.DISCARDED) {
            completeRecord(conflict.key(), conflict.loserVersion(), conflict.loserContent());
        }
    }

    private void insertRecord(ConflictRecord conflict, LongFunction<WinnerStore.Reference> winnerWriter) {
        byte[] id = ConflictKeys.encodeId(conflict.key(), conflict.loserVersion());
        long sequence = state.incrementSequence(HeaderField.CONFLICTS_LOST);
        ages.registerRecord(sequence, conflict.detectedMillis());
        zones.registerRecord(conflict.detectedMillis());
        WinnerStore.Reference winner = winnerWriter.apply(sequence);
        var stored = new StoredConflict(
                conflict.withContents(conflict.bodyState(), conflict.loserContent(), winner.content()),
                new ConflictReferences(sequence, winner.winnerId(), /* isAppended= */ true));
        var indexRow = IndexRow.of(id, stored);
        putRecord(id, stored);
        state.putRecord(Table.CONFLICTS, id, indexRow.encodePointer());
        state.putRecord(
                Table.CONFLICTS_BY_TIME,
                indexRow.encodeTimeKey(),
                stored.references().encode());
        setIfZero(HeaderField.FIRST_INDEXED_CONFLICT, sequence);
        setIfZero(HeaderField.FIRST_APPENDED_CONFLICT, sequence);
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
        ConflictRecord conflict = Objects.requireNonNull(
                        StoredConflict.findRecord(state, ConflictKeys.encodeId(key, loserVersion)))
                .conflict();
        return conflict.omitContents().withLoserContent(conflict.bodyState(), conflict.loserContent());
    }

    /** Returns whether a purge may have removed a record that is dated {@code detectedMillis}. */
    public boolean isInPurgedRange(long detectedMillis) {
        return PurgedRanges.decodeRanges(state.getRecord(Table.PURGED_RANGES, PurgedRanges.RECORD_KEY)).stream()
                .anyMatch(range -> range.sinceMillis() <= detectedMillis && detectedMillis < range.untilMillis());
    }

    /** Stores the pending body of a record, unless it was purged. Null {@code loserContent} means discarded. */
    public void completeRecord(Key key, Version loserVersion, @Nullable Content loserContent) {
        byte[] id = ConflictKeys.encodeId(key, loserVersion);
        var stored = StoredConflict.findRecord(state, id);
        if (stored != null) {
            var conflict = loserContent == null
                    ? stored.conflict().withLoserContent(ConflictRecord.BodyState.DISCARDED, Content.EMPTY)
                    : stored.conflict().withLoserContent(ConflictRecord.BodyState.PRESENT, loserContent);
            putRecord(id, new StoredConflict(conflict, stored.references()));
        }
    }

    private void putRecord(byte[] id, StoredConflict stored) {
        RowAddress address = stored.references().getRecordAddress(id);
        state.putRecord(address.table(), address.key(), stored.encode());
    }

    private void setIfZero(HeaderField.Sequence field, long sequence) {
        if (state.getValue(field) == 0) {
            state.setValue(field, sequence);
        }
    }
}

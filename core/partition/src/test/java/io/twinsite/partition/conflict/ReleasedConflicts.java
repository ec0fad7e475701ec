package io.twinsite.partition.conflict;

import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.testing.TestSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

final class ReleasedConflicts {
    private ReleasedConflicts() {}

    /** Stores a record as release 0.1 did: without a sequence, a winner's content or a segment of its age. */
    static void storeVersion1Record(TestSite site, Key key) {
        ConflictRecord conflict = createRecord(site, key, WinnerContent.NOT_RECORDED);
        var difference = new PartitionHeader();
        difference.addValue(HeaderField.CONFLICT_COUNT, 1);
        difference.setValue(HeaderField.CONFLICTS_LOST, 1);
        site.commitAndFailOver(difference, createRecordRows(new StoredConflict(conflict, ConflictReferences.NONE)));
    }

    /** Stores a site's first records as releases 0.2 and 0.3 did, a millisecond apart, and returns them. */
    static List<ConflictRecord> storeVersion3Records(TestSite site, List<Key> keys) {
        var winner = WinnerContent.of(Content.ofRaw(0, new byte[2]));
        var conflicts = new ArrayList<ConflictRecord>();
        var effects = new ArrayList<Effect>();
        for (Key key : keys) {
            conflicts.add(createRecord(site, key, winner));
            long sequence = conflicts.size();
            var conflict = createRecord(site, key, WinnerContent.of(Content.EMPTY));
            effects.addAll(createRecordRows(
                    new StoredConflict(conflict, new ConflictReferences(sequence, sequence, /* isAppended= */ false))));
            effects.add(new Effect.SetRecord(
                    Table.CONFLICTS_BY_SEQUENCE.getId(),
                    ConflictKeys.encodeSequenceKey(sequence),
                    ConflictKeys.encodeId(key, conflict.loserVersion())));
            effects.add(new Effect.SetRecord(
                    Table.CONFLICT_WINNERS.getId(),
                    WinnerRows.encodeContentKey(sequence),
                    WinnerRows.encodeContent(winner)));
            site.advanceClocks(Duration.ofMillis(1));
        }
        var difference = new PartitionHeader();
        difference.addValue(HeaderField.CONFLICT_COUNT, keys.size());
        difference.setValue(HeaderField.CONFLICTS_LOST, keys.size());
        difference.setValue(HeaderField.FIRST_INDEXED_CONFLICT, 1);
        site.commitAndFailOver(difference, effects);
        return conflicts;
    }

    private static List<Effect> createRecordRows(StoredConflict stored) {
        ConflictRecord conflict = stored.conflict();
        byte[] id = ConflictKeys.encodeId(conflict.key(), conflict.loserVersion());
        return List.of(
                new Effect.SetRecord(Table.CONFLICTS.getId(), id, stored.encode()),
                new Effect.SetRecord(
                        Table.CONFLICTS_BY_TIME.getId(),
                        ConflictKeys.encodeTimeKey(conflict.detectedMillis(), id),
                        stored.references().encode()));
    }

    private static ConflictRecord createRecord(TestSite site, Key key, WinnerContent winnerContent) {
        var loser = new Version(1, site.getSite().getPeer());
        var winner = new Version(2, site.getSite());
        long detectedMillis = site.getContext().getWallMillis();
        return new ConflictRecord(
                key,
                site.getSite(),
                detectedMillis,
                loser,
                VersionVector.EMPTY.withVersion(loser),
                false,
                ConflictRecord.BodyState.PRESENT,
                Content.ofRaw(0, new byte[1]),
                ConflictRecord.Reason.OTHER_SITE,
                winner,
                VersionVector.EMPTY.withVersion(winner),
                winnerContent);
    }
}

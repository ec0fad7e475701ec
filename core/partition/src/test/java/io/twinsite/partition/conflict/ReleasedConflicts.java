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
import java.util.List;

final class ReleasedConflicts {
    private ReleasedConflicts() {}

    /** Stores a record as release 0.1 did: without a sequence, a winner's content or a segment of its age. */
    static void storeVersion1Record(TestSite site, Key key) {
        var loser = new Version(1, site.getSite().getPeer());
        var winner = new Version(2, site.getSite());
        long detectedMillis = site.getContext().getWallMillis();
        var conflict = new ConflictRecord(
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
                WinnerContent.NOT_RECORDED);
        byte[] id = ConflictKeys.encodeId(key, loser);
        var difference = new PartitionHeader();
        difference.addValue(HeaderField.CONFLICT_COUNT, 1);
        difference.setValue(HeaderField.CONFLICTS_LOST, 1);
        site.commitAndFailOver(
                difference,
                List.of(
                        new Effect.SetRecord(
                                Table.CONFLICTS.getId(),
                                id,
                                new StoredConflict(conflict, ConflictReferences.NONE).encode()),
                        new Effect.SetRecord(
                                Table.CONFLICTS_BY_TIME.getId(),
                                ConflictKeys.encodeTimeKey(detectedMillis, id),
                                new byte[0])));
    }
}

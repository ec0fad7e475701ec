package io.twinsite.server.api;

import static io.twinsite.model.Site.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.model.WinnerContent;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.document.RequestContents;
import io.twinsite.protocol.scan.PartitionPage;
import org.junit.jupiter.api.Test;

class ReinsertionRoutesTest {
    @Test
    void acceptsRecordOfLargestRequestAndWinner() {
        byte[] body = new byte[Limits.MAX_BODY_BYTES];
        var winnerVersion = new Version(2, EAST);
        var vector = VersionVector.EMPTY.withVersion(winnerVersion);
        var writer = new ByteWriter();
        writer.writeByte(PartitionPage.FORMAT_VERSION);
        new ConflictRecord(
                        Key.of("pallet"),
                        EAST,
                        1,
                        new Version(1, EAST),
                        vector,
                        false,
                        ConflictRecord.BodyState.NOT_EVALUATED,
                        RequestContents.createContent(
                                new Request.Write(Key.of("pallet"), new Update.Put(0, body), Condition.NONE),
                                "not evaluated"),
                        ConflictRecord.Reason.RECOVERY,
                        winnerVersion,
                        vector,
                        new WinnerContent(WinnerContent.State.PRESENT, Content.ofRaw(0, body)))
                .writeTo(writer);

        assertThat(ReinsertionRoutes.decodeRecords(writer.toByteArray()).size()).isOne();
        assertThat(writer.getSize()).isLessThanOrEqualTo(ReinsertionRoutes.MAX_REQUEST_BYTES);
    }
}

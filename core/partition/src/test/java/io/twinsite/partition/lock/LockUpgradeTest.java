package io.twinsite.partition.lock;

import static io.twinsite.partition.testing.Requests.createDelete;
import static io.twinsite.partition.testing.Requests.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.state.Effect;
import io.twinsite.partition.state.HeaderField;
import io.twinsite.partition.state.PartitionHeader;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.testing.TestSite;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A lock and a queue that were stored under cluster version 1 keep working. */
class LockUpgradeTest {
    private static final Key KEY = Key.of("pallet-7");
    private static final long OLD_TOKEN = -4711;

    private final TestSite east = new TestSite(Site.EAST);

    @BeforeEach
    void lockDocument() {
        east.putDocument(KEY, "original");
        east.lockDocument(KEY);
    }

    @Test
    void appliesEditWithFlagsThatWasWrappedInPutWithFalseCondition() {
        var edit = new Update.Edit(List.of(AttributeEdit.ofUpsert("carrier", "1")), new byte[1], false, 7);
        var wrapper = new Update.Put(0, encodeWrite(new Request.Write(KEY, edit, Condition.NONE)));
        storeVersion1Queue(new Request.Write(KEY, wrapper, new Condition(Condition.Kind.CAS, Long.MIN_VALUE)));

        east.executeRequest(new Request.Unlock(KEY, OLD_TOKEN));

        assertThat(east.getDocument(KEY).document().content().flags()).isEqualTo(7);
    }

    @Test
    void acceptsHolderWriteWithNegativeTokenAndThenIssuesPositiveOne() {
        storeVersion1Queue(createPut(KEY, "queued before"));
        east.executeRequest(createPut(KEY, "queued after"));
        east.failOver(0);

        east.executeRequest(createPut(KEY, "scan", Condition.ofCas(OLD_TOKEN)));

        assertThat(east.getBody(KEY)).isEqualTo("scan");
        assertThat(east.listConflicts()).hasSize(2);
        assertThat(east.lockDocument(KEY)).isGreaterThanOrEqualTo(Limits.MIN_LOCK_TOKEN);
        assertThat(east.executeRequest(createPut(KEY, "stale", Condition.ofCas(OLD_TOKEN)))
                        .getErrorCode())
                .isEqualTo(ErrorCode.CAS_MISMATCH);
    }

    @Test
    void queuesInsertBehindDeleteThatWasQueuedBeforeTheUpgrade() {
        storeVersion1Queue(createDelete(KEY, Condition.EXISTS));

        east.executeRequest(createPut(KEY, "inserted", Condition.ABSENT));
        east.executeRequest(new Request.Unlock(KEY, OLD_TOKEN));

        assertThat(east.getBody(KEY)).isEqualTo("inserted");
    }

    /** Replaces the lock's record by one with a negative token and no summary of its queue, which holds {@code write}. */
    private void storeVersion1Queue(Request.Write write) {
        var locks = east.getContext().getStorage().getPartition(0).getTable(Table.LOCKS.getId());
        var lockRecord = new ByteWriter();
        lockRecord.writeLong(OLD_TOKEN);
        lockRecord.writeVarLong(LockRecord.decode(locks.getRecord(KEY.getBytes())).expiryNanos);
        // The head position, the tail position and the number of local writes.
        List.of(0, 1, 1).forEach(lockRecord::writeVarLong);
        var difference = new PartitionHeader();
        difference.addValue(HeaderField.DEFERRED_COUNT, 1);
        east.commitAndFailOver(
                difference,
                List.of(
                        new Effect.SetRecord(Table.LOCKS.getId(), KEY.getBytes(), lockRecord.toByteArray()),
                        new Effect.SetRecord(
                                Table.QUEUES.getId(), DeferredWriteCodec.encodeKey(KEY, 0), encodeWrite(write))));
    }

    private byte[] encodeWrite(Request.Write write) {
        return DeferredWriteCodec.encodeValue(
                new DeferredWrite.Local(write, east.getContext().getWallNanos(), null, 0));
    }
}

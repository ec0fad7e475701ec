package io.twinsite.partition.lock;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.document.RequestContents;
import io.twinsite.storage.TableRecord;
import java.util.Optional;

/** Turns the rows of a discarded replica's lock queues into salvaged writes. */
public final class QueueSalvage {
    private QueueSalvage() {}

    /** See {@link io.twinsite.partition.api.SalvagedItem.Write}. */
    public record QueuedWrite(Mutation mutation, boolean isConditional) {}

    /** A local write gets its arrival time as its version. An import is omitted, because it creates no record (rule 6). */
    public static Optional<QueuedWrite> decodeRow(TableRecord row, Site site) {
        Key key = Key.readFrom(new ByteReader(row.key()));
        return switch (DeferredWriteCodec.decodeValue(key, row.value())) {
            case DeferredWrite.Replicated replicated -> Optional.of(new QueuedWrite(replicated.mutation(), false));
            case DeferredWrite.Local local
            when local.write().update() instanceof Update.Edit edit
                    && (edit.needsOnlyMetadata() || edit.importOnly()) -> Optional.empty();
            // Its client had no answer, and its arrival time would put it above newer writes.
            case DeferredWrite.Local local when local.write().condition().isMigrated() -> Optional.empty();
            case DeferredWrite.Local local ->
                Optional.of(new QueuedWrite(
                        createMutation(local, site), !local.write().isUnconditional()));
        };
    }

    private static Mutation createMutation(DeferredWrite.Local local, Site site) {
        var write = local.write();
        Mutation.Kind kind;
        Content content;
        if (write.update() instanceof Update.Put put && write.condition().equals(Condition.NONE)) {
            kind = Mutation.Kind.PUT;
            content = Content.ofRaw(put.flags(), put.body())
                    .withExpiry(write.expiry().millis());
        } else if (local.isDelete() && write.condition().kind() != Condition.Kind.CAS) {
            kind = Mutation.Kind.DELETE;
            content = Content.EMPTY;
        } else {
            kind = Mutation.Kind.DISCARDED;
            content = RequestContents.createContent(write, "a recovery discarded the write's queue");
        }
        var version = new Version(local.arrivalTimestamp(), site);
        return new Mutation(
                Mutation.NO_SEQUENCE, kind, write.key(), version, VersionVector.EMPTY.withVersion(version), content, 0);
    }
}

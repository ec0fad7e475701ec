package io.twinsite.recovery.salvage;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.ConflictRecord;
import io.twinsite.model.Version;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.Table;

/**
 * Remembers the salvaged items that a partition has resolved. Each discarded replica brings its own copy, possibly after
 * the write was replaced or the record purged. A row holds the key's checksum instead of the key.
 */
final class ResolvedItems {
    // The prefixes follow those of LineagePages.
    private static final byte WRITE_PREFIX = 2;
    private static final byte CONFLICT_PREFIX = 3;
    private static final byte WITHOUT_BODY = 0;
    private static final byte WITH_BODY = 1;

    private final LeaderState state;

    ResolvedItems(LeaderState state) {
        this.state = state;
    }

    /** Returns false for an item with a body if only a copy without it was resolved. */
    boolean containsItem(SalvagedItem item) {
        byte[] value = state.getRecord(Table.REPLACED_STREAMS, encodeRowKey(item));
        return value != null && (value[0] == WITH_BODY || !hasBody(item));
    }

    void addItem(SalvagedItem item) {
        state.putRecord(
                Table.REPLACED_STREAMS, encodeRowKey(item), new byte[] {hasBody(item) ? WITH_BODY : WITHOUT_BODY});
    }

    private static boolean hasBody(SalvagedItem item) {
        return switch (item) {
            case SalvagedItem.Write write -> !write.mutation().kind().isBodyOmitted();
            case SalvagedItem.Conflict record -> record.conflict().bodyState() != ConflictRecord.BodyState.DISCARDED;
        };
    }

    private static byte[] encodeRowKey(SalvagedItem item) {
        Version version = switch (item) {
            case SalvagedItem.Write write -> write.mutation().version();
            case SalvagedItem.Conflict record -> record.conflict().loserVersion();
        };
        var writer = new ByteWriter();
        writer.writeByte(item instanceof SalvagedItem.Write ? WRITE_PREFIX : CONFLICT_PREFIX);
        version.writeTo(writer);
        writer.writeInt(item.getKey().hashCode());
        return writer.toByteArray();
    }
}

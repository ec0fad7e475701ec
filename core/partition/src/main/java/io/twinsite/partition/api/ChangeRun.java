package io.twinsite.partition.api;

import io.twinsite.model.Version;
import io.twinsite.storage.changes.ChangeView;
import java.util.ArrayList;
import java.util.List;

/**
 * Changes of one partition as they are stored, whose cursors have the same feed ID.
 *
 * @param start the position before the first change, with that ID. In a scan, it is the cursor of every change
 * @param records the input of a {@link ChangeView}
 */
@SuppressWarnings("ArrayRecordComponent")
public record ChangeRun(ChangeCursor start, int count, byte[] records) {
    /** Returns the sequence of the change at {@code index}, outside a scan. */
    public long getSequence(int index) {
        return start.sequence() + index + 1;
    }

    public ChangeCursor getCursor(int index) {
        return start.isScanning()
                ? start
                : ChangeCursor.ofSequenceAfterScan(getSequence(index), start.scanEndSequence())
                        .withStreamId(start.streamId());
    }

    /**
     * Returns {@link Change#coalesced} for {@code view}, which is at {@code index}. An import made during a scan makes
     * the scan skip its document, so the import also stands for any write before it.
     */
    public boolean isCoalesced(int index, ChangeView view) {
        return start.isScanning()
                || (view.getKind() == ChangeView.IMPORT && getSequence(index) <= start.scanEndSequence());
    }

    /** Returns {@link Change#kind} for {@code view}, which is at {@code index}. */
    public Change.Kind getKind(int index, ChangeView view) {
        return switch (view.getKind()) {
            case ChangeView.DELETE -> Change.Kind.DELETE;
            case ChangeView.EXPIRE -> Change.Kind.EXPIRE;
            case ChangeView.IMPORT -> isCoalesced(index, view) ? Change.Kind.PUT : Change.Kind.IMPORT;
            default -> Change.Kind.PUT;
        };
    }

    List<Change> decodeChanges() {
        var changes = new ArrayList<Change>(count);
        var view = new ChangeView().wrap(records);
        for (int index = 0; view.readNext(); index++) {
            changes.add(new Change(
                    getCursor(index),
                    view.decodeKey(),
                    getKind(index, view),
                    new Version(view.getTimestamp(), view.getSite()),
                    view.getCas(),
                    isCoalesced(index, view)));
        }
        return changes;
    }
}

package io.twinsite.storage;

import io.twinsite.model.ByteReader;
import io.twinsite.model.RecordView;
import java.util.function.Consumer;

/** Finds the records in a log entry, whose format the storage does not know. One thread uses it. */
@FunctionalInterface
public interface EntryParser {
    /** Passes every record that {@link DocumentTable#putLogged} may have received from this entry, and maybe others. */
    void forEachRecord(int entryType, ByteReader payload, Consumer<RecordView> consumer);
}

package io.twinsite.tools.importer;

import io.twinsite.model.Key;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.VersionJson;
import java.util.Base64;

/**
 * A change that has yet to be imported.
 *
 * @param cas the document's CAS when it was last seen
 * @param needsLookup whether the document must be read before it is rewritten
 */
record PendingImport(Key key, VersionJson version, long cas, boolean needsLookup) {
    /** Throws {@link IllegalArgumentException} if {@code change} lacks the exact form of a key that is not UTF-8. */
    static PendingImport fromChange(ChangeJson change) {
        Key key = change.keyBase64() == null
                ? Key.of(change.key())
                : new Key(Base64.getDecoder().decode(change.keyBase64()));
        // An import raises the CAS above the timestamp, so a change whose CAS equals it has not been imported.
        return new PendingImport(
                key,
                change.version(),
                change.cas(),
                change.cas() != change.version().timestamp());
    }

    PendingImport withLookup() {
        return new PendingImport(key, version, cas, true);
    }
}

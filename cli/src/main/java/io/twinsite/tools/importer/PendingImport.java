package io.twinsite.tools.importer;

import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.VersionJson;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A change that has yet to be imported.
 *
 * @param version null if the document must be read before it is rewritten
 * @param cas the document's CAS when it was last seen
 * @param round the number of checkpoints that had begun when the key's oldest unimported change arrived
 */
record PendingImport(Key key, @Nullable VersionJson version, long cas, long round) {
    /** Throws {@link IllegalArgumentException} if {@code change} lacks the exact form of a key that is not UTF-8. */
    static PendingImport fromChange(ChangeJson change, long round) {
        var collection = CollectionName.parseOrDefault(change.collection());
        Key key = change.keyBase64() == null
                ? Key.of(collection, change.key())
                : new Key(collection, Base64.getDecoder().decode(change.keyBase64()));
        // An import raises the CAS above the timestamp, so a change whose CAS equals it has not been imported.
        boolean isUnimported = change.cas() == change.version().timestamp();
        return new PendingImport(key, isUnimported ? change.version() : null, change.cas(), round);
    }

    PendingImport withLookup() {
        return new PendingImport(key, null, cas, round);
    }

    /** Returns the import that covers this one and {@code other}, which has the same key. */
    PendingImport mergeWith(PendingImport other) {
        PendingImport newer = other.cas > cas ? other : this;
        return new PendingImport(key, newer.version, newer.cas, Math.min(round, other.round));
    }
}

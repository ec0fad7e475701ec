package io.twinsite.tools.migrate;

import com.couchbase.client.dcp.highlevel.Deletion;
import com.couchbase.client.dcp.highlevel.DocumentChange;
import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.protocol.http.ApiJson;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Dates a source's change. An import has a new CAS although no application wrote, and takes the timestamp of its write. */
final class SourceTimestamps {
    /** Couchbase's revisions are 48-bit counters. Twinsite's are the timestamps of its versions. */
    private static final long MIN_TIMESTAMP_REVISION = 1L << 48;

    /** A CAS that exceeds its revision by less has counted upward from a timestamp, and does not come from the clock. */
    private static final long MAX_CAS_INCREMENT = 1 << 16;

    /** A CAS in one of Couchbase's attributes, with the least significant byte first. */
    private static final Pattern HEX_CAS = Pattern.compile("0x\\p{XDigit}{16}");

    private SourceTimestamps() {}

    static long selectTimestamp(DocumentChange change) {
        return change.getRevision() >= MIN_TIMESTAMP_REVISION
                ? selectTwinsiteTimestamp(change.getCas(), change.getRevision(), isExpiration(change))
                : selectCouchbaseTimestamp(change);
    }

    static long selectTwinsiteTimestamp(long cas, long revision, boolean isExpiration) {
        // The winner of a tie and the next write can share a revision, but not a CAS.
        if (cas - revision < MAX_CAS_INCREMENT) {
            return cas;
        }
        return isExpiration ? revision + 1 : revision;
    }

    static boolean isExpiration(DocumentChange change) {
        return change instanceof Deletion deletion && deletion.isDueToExpiration();
    }

    // An import stores its own CAS in _mou.cas, and that of the last write in _mou.pCas. Later writes keep the
    // attribute.
    private static long selectCouchbaseTimestamp(DocumentChange change) {
        String json = change.getXattrs().get("_mou");
        if (json == null) {
            return change.getCas();
        }
        JsonNode update = ApiJson.fromBytes(json.getBytes(StandardCharsets.UTF_8), JsonNode.class);
        long writeCas = parseCas(update.path("pCas"));
        boolean isImport = parseCas(update.path("cas")) == change.getCas();
        return isImport && writeCas > 0 ? Math.min(writeCas, change.getCas()) : change.getCas();
    }

    /** Returns 0 if {@code field} is absent or is not a CAS. */
    private static long parseCas(JsonNode field) {
        String text = field.asText();
        return HEX_CAS.matcher(text).matches() ? Long.reverseBytes(Long.parseUnsignedLong(text.substring(2), 16)) : 0;
    }
}

package io.twinsite.audit.check;

import io.twinsite.audit.history.FeedExpiration;
import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Version;
import java.util.regex.Pattern;

/** A cursor may expire only if a delete can follow it in the feed and is old enough to have been purged. */
record ExpirationCheck(History history, SiteView local, SiteView peer) {
    /** {@code PARTITION.SEQUENCE}, then a sequence during or after a scan, then a position during a scan. */
    private static final Pattern CURSOR =
            Pattern.compile("\\d+\\.(\\d+)(?:-(\\d+)(-\\p{XDigit}+)?)?(?:_\\p{XDigit}+)?");

    /** Returns whether a delete of this key justifies {@code expiration}. */
    boolean isJustified(String key, FeedExpiration expiration) {
        return expiration.site() == local.site
                && !expiration.cursor().isEmpty()
                && expiration.partition() == history.feedSettings().getPartition(key)
                && history.operations().stream().anyMatch(operation -> mayBePurgedAfterCursor(operation, expiration));
    }

    private boolean mayBePurgedAfterCursor(Operation operation, FeedExpiration expiration) {
        long minAgeNanos = Math.max(0, history.feedSettings().minPurgeAgeNanos());
        if (!operation.hasKind(Kind.DELETE)
                || !operation.mayTakeEffect()
                || expiration.nanos() - operation.startNanos() < minAgeNanos) {
            return false;
        }
        Version version = (operation.request().site() == local.site ? local : peer).findVersion(operation);
        return version == null || !(hasLost(version) || precedesCursor(version, expiration.cursor()));
    }

    private boolean hasLost(Version version) {
        return history.conflicts().stream()
                .anyMatch(conflict -> conflict.loser().equals(version) && conflict.lostAt() == local.site);
    }

    // Versions rise within a feed, so a line at or above the delete's version cannot precede the delete.
    private boolean precedesCursor(Version version, String cursor) {
        long cursorSequence = parseSequences(cursor).delivered();
        return local.changes.stream()
                .anyMatch(change -> !version.isAbove(change.version())
                        && parseSequences(change.cursor()).latest() <= cursorSequence);
    }

    /**
     * @param delivered the reader needs no delete up to this sequence; a scan from 0 needs none up to its end
     * @param latest the line that carried the cursor has at most this sequence
     */
    private record Sequences(long delivered, long latest) {}

    private static Sequences parseSequences(String cursor) {
        var matcher = CURSOR.matcher(cursor);
        if (!matcher.matches()) {
            throw new IllegalStateException("unknown form of cursor: cursor=" + cursor);
        }
        long sequence = Long.parseLong(matcher.group(1));
        long latest = matcher.group(3) == null ? sequence : Long.parseLong(matcher.group(2));
        return new Sequences(sequence == 0 ? latest : sequence, latest);
    }
}

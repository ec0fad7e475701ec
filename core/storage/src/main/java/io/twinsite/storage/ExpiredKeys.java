package io.twinsite.storage;

import io.twinsite.model.Key;
import java.util.List;

/**
 * One page of a search for live documents whose expiry time has passed. It may be empty and have a successor.
 *
 * @param nextCursor where the search resumes on this replica, or {@link #START} after the last page
 */
public record ExpiredKeys(List<Key> keys, long nextCursor) {
    public static final long START = 0;

    public boolean isLast() {
        return nextCursor == START;
    }
}

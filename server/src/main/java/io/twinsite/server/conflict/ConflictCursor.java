package io.twinsite.server.conflict;

import java.util.Base64;

/**
 * The state of a listing between two pages.
 *
 * @param hasGap whether a page up to {@code position} lacked the records of unreachable partitions
 */
public record ConflictCursor(byte[] position, boolean hasGap) {
    public static final String GAP_NOTE =
            "an earlier page lacks the records of leaders that were unreachable; repeat the listing from its start";

    // The period is outside the alphabet of the position.
    private static final String GAP_SUFFIX = ".gap";

    public static ConflictCursor parse(String text) {
        boolean hasGap = text.endsWith(GAP_SUFFIX);
        String position = hasGap ? text.substring(0, text.length() - GAP_SUFFIX.length()) : text;
        return new ConflictCursor(Base64.getUrlDecoder().decode(position), hasGap);
    }

    @Override
    public String toString() {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(position) + (hasGap ? GAP_SUFFIX : "");
    }
}

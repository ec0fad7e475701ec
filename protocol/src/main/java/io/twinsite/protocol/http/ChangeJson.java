package io.twinsite.protocol.http;

/**
 * One line of the change feed.
 *
 * @param cursor is opaque, and resumes {@code partition} after this change
 * @param coalesced whether the line stands for changes that are no longer retained: writes, imports or both
 */
public record ChangeJson(
        int partition,
        String cursor,
        String key,
        Kind kind,
        VersionJson version,
        @DecimalString long cas,
        boolean coalesced) {
    /** An {@code IMPORT} changed only local attributes. A {@code LOST} line has no version or CAS, and may have no key. */
    public enum Kind {
        PUT,
        DELETE,
        IMPORT,
        LOST
    }
}

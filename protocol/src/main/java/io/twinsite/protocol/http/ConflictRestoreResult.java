package io.twinsite.protocol.http;

import org.jspecify.annotations.Nullable;

/**
 * The document's version and CAS after the restore of a loser. A dry run leaves them unchanged; 0 if the key is absent.
 *
 * @param replaced the document or tombstone that the restore replaces, or null if the key is absent
 * @param replacedInLog whether {@code replaced} is the winner whose content the conflict record keeps
 */
public record ConflictRestoreResult(
        VersionJson version, @DecimalString long cas, ConflictJson.@Nullable Winner replaced, boolean replacedInLog) {}

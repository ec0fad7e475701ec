package io.twinsite.model;

/** The outcome of comparing a replicated write with the target's document. */
public enum Resolution {
    /** The write was already resolved at the target. */
    DUPLICATE,
    /** The write replaces a version that it had seen. */
    APPLIED,
    /** The write replaces a concurrent version, which loses at the other site. */
    CONFLICT_WON,
    /** The target holds a higher version; the write goes to the conflict log. */
    LOST;

    public static Resolution resolveWrite(
            Version incomingVersion, VersionVector incomingVector, Version targetVersion, VersionVector targetVector) {
        if (targetVector.coversVersion(incomingVersion)) {
            return DUPLICATE;
        }
        if (!incomingVersion.isNewerThan(targetVersion)) {
            return LOST;
        }
        return incomingVector.coversVersion(targetVersion) ? APPLIED : CONFLICT_WON;
    }
}

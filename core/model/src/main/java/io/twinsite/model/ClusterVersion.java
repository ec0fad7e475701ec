package io.twinsite.model;

/**
 * The newest set of formats that both sites can read, as far as this node knows. It only rises, and nodes learn of a
 * rise at different times. It governs what crosses the link. A site's nodes all run one release, so their disks and the
 * frames among them always have the {@link #LATEST} formats. Thread-safe.
 */
public final class ClusterVersion {
    /** The formats of release 0.3.0, the oldest that the other site may run. */
    public static final int OLDEST = 3;

    /** Adds collections, expiry times and migrated writes. */
    public static final int COLLECTIONS = 4;

    /** Adds the compression of bodies above 128 KiB. */
    public static final int BLOCK_COMPRESSION = 4;

    /** The formats of release 0.4.0. */
    public static final int LATEST = 4;

    /** The formats of releases 0.1.0 and 0.1.1, which disks may still hold. */
    private static final int FIRST_STORED_VERSION = 1;

    private volatile int activeVersion = OLDEST;

    public static ClusterVersion createLatest() {
        var clusterVersion = new ClusterVersion();
        clusterVersion.activateVersion(LATEST);
        return clusterVersion;
    }

    /** Returns {@code version}, or throws {@link MalformedDataException} if this build cannot read it. */
    public static int requireSupported(String formatName, int version) {
        if (version < FIRST_STORED_VERSION || version > LATEST) {
            throw new MalformedDataException("unknown %s format: version=%d, supported=%d-%d"
                    .formatted(formatName, version, FIRST_STORED_VERSION, LATEST));
        }
        return version;
    }

    public int getActiveVersion() {
        return activeVersion;
    }

    /** Returns whether this node may send the formats of {@code version} to the other site. */
    public boolean isActive(int version) {
        return activeVersion >= version;
    }

    /** Does nothing if {@code version} is already active. */
    public synchronized void activateVersion(int version) {
        activeVersion = Math.max(activeVersion, requireSupported("cluster", version));
    }
}

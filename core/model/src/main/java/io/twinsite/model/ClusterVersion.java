package io.twinsite.model;

/**
 * The newest set of disk and wire formats that every node of both sites can read, as far as this node knows. It only
 * rises, and nodes learn of a rise at different times. So a node reads all formats up to {@link #LATEST}, and writes
 * only those of an active version. Thread-safe.
 */
public final class ClusterVersion {
    /** The formats of releases 0.1.0 and 0.1.1. */
    public static final int V1 = 1;

    /** The formats of release 0.2.0. */
    public static final int V2 = 2;

    /** The formats of release 0.3.0. */
    public static final int V3 = 3;

    public static final int LATEST = V3;

    private volatile int activeVersion;

    public ClusterVersion(int activeVersion) {
        this.activeVersion = requireSupported("cluster", activeVersion);
    }

    public static ClusterVersion createLatest() {
        return new ClusterVersion(LATEST);
    }

    /** Returns {@code version}, or throws {@link MalformedDataException} if this build cannot read it. */
    public static int requireSupported(String formatName, int version) {
        if (version < V1 || version > LATEST) {
            throw new MalformedDataException(
                    "unknown %s format: version=%d, supported=%d-%d".formatted(formatName, version, V1, LATEST));
        }
        return version;
    }

    public int getActiveVersion() {
        return activeVersion;
    }

    /** Returns whether this node may write and send the formats of {@code version}. */
    public boolean isActive(int version) {
        return activeVersion >= version;
    }

    /** Does nothing if {@code version} is already active. */
    public synchronized void activateVersion(int version) {
        activeVersion = Math.max(activeVersion, requireSupported("cluster", version));
    }
}

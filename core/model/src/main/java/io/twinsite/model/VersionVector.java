package io.twinsite.model;

/** Holds, per site, the timestamp of its latest write to a document that was resolved here; 0 for none. */
public record VersionVector(long east, long west) {
    public static final VersionVector EMPTY = new VersionVector(0, 0);

    public static VersionVector readFrom(ByteReader reader) {
        return new VersionVector(reader.readLong(), reader.readLong());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeLong(east);
        writer.writeLong(west);
    }

    public long getEntry(Site site) {
        return site == Site.EAST ? east : west;
    }

    public VersionVector withEntry(Site site, long timestamp) {
        return site == Site.EAST ? new VersionVector(timestamp, west) : new VersionVector(east, timestamp);
    }

    public VersionVector withVersion(Version version) {
        return withEntry(version.site(), version.timestamp());
    }

    public boolean coversVersion(Version version) {
        return version.timestamp() <= getEntry(version.site());
    }
}

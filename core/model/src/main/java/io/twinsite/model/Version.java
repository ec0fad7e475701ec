package io.twinsite.model;

/**
 * Identifies one write to a document. The natural order is the last-writer-wins order.
 *
 * @param timestamp positive hybrid timestamp: epoch nanoseconds with a counter in the low 16 bits
 * @param site the site that accepted the write
 */
public record Version(long timestamp, Site site) implements Comparable<Version> {
    /** The version of an absent document; lower than that of every write. */
    public static final Version NONE = new Version(0, Site.EAST);

    public static Version readFrom(ByteReader reader) {
        return new Version(reader.readLong(), Site.fromId(reader.readByte()));
    }

    public void writeTo(ByteWriter writer) {
        writer.writeLong(timestamp);
        writer.writeByte(site.getId());
    }

    public boolean isNewerThan(Version other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Version other) {
        int order = Long.compare(timestamp, other.timestamp);
        return order != 0 ? order : Integer.compare(site.getId(), other.site.getId());
    }
}

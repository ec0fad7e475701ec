package io.twinsite.audit.history;

/** Identifies a write to a key. The higher version wins. */
public record Version(long timestamp, Site site) implements Comparable<Version> {
    @Override
    public int compareTo(Version other) {
        return timestamp == other.timestamp ? site.compareTo(other.site) : Long.compare(timestamp, other.timestamp);
    }

    public boolean isAbove(Version other) {
        return compareTo(other) > 0;
    }
}

package io.twinsite.protocol.http;

import io.twinsite.model.Version;

/** A write's hybrid timestamp (epoch nanoseconds) and the name of the site that accepted it. */
public record VersionJson(@DecimalString long timestamp, String site) {
    public static VersionJson fromVersion(Version version) {
        return new VersionJson(version.timestamp(), version.site().getName());
    }

    /** Returns what {@link ApiJson} would. A site's name needs no escapes. */
    public String toJsonText() {
        return "{\"timestamp\":\"" + timestamp + "\",\"site\":\"" + site + "\"}";
    }
}

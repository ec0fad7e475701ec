package io.twinsite.protocol.http;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The query parameters that select conflict records. A null component matches every record.
 *
 * @param collection if null, {@code key} and {@code keyPrefix} refer to the default collection
 * @param origin the site that accepted the losing write
 * @param since inclusive bound on the detection time: an RFC 3339 time, or an age such as {@code 15m}
 * @param until exclusive bound, in the same formats
 * @param allSites whether to query the other site's log as well
 */
public record ConflictFilter(
        @Nullable String collection,
        @Nullable String key,
        @Nullable String keyPrefix,
        @Nullable String origin,
        @Nullable String since,
        @Nullable String until,
        boolean allSites) {
    /** Returns a mutable map for {@link ApiPaths#appendQuery}. */
    public Map<String, String> toParameters() {
        var parameters = new LinkedHashMap<String, String>();
        parameters.put("collection", collection);
        parameters.put("key", key);
        parameters.put("key_prefix", keyPrefix);
        parameters.put("origin", origin);
        parameters.put("since", since);
        parameters.put("until", until);
        parameters.put("scope", allSites ? "all" : "site");
        parameters.values().removeIf(Objects::isNull);
        return parameters;
    }
}

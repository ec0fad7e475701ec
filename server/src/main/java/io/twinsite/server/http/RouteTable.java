package io.twinsite.server.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the routes of a request path. */
final class RouteTable {
    /** A route and the still percent-encoded values of its placeholders. */
    record Match(Route route, Map<String, String> pathParameters) {}

    /** At each index, either {@code literals} or {@code parameterNames} has a null. */
    private record Entry(
            Route route,
            @Nullable String[] literals,
            @Nullable String[] parameterNames) {
        static Entry fromRoute(Route route) {
            @Nullable String[] literals = route.pathTemplate().split("/", -1);
            @Nullable String[] parameterNames = new String[literals.length];
            for (int index = 0; index < literals.length; index++) {
                String segment = literals[index];
                if (segment != null && segment.startsWith("{")) {
                    parameterNames[index] = segment.substring(1, segment.length() - 1);
                    literals[index] = null;
                }
            }
            return new Entry(route, literals, parameterNames);
        }

        @Nullable
        String findResource() {
            return literals.length > RESOURCE_INDEX ? literals[RESOURCE_INDEX] : null;
        }

        boolean matchesSegments(String[] segments) {
            if (segments.length != literals.length) {
                return false;
            }
            for (int index = segments.length - 1; index >= 0; index--) {
                if (literals[index] != null && !segments[index].equals(literals[index])) {
                    return false;
                }
            }
            return true;
        }

        Map<String, String> extractParameters(String[] segments) {
            var pathParameters = HashMap.<String, String>newHashMap(1);
            for (int index = 0; index < segments.length; index++) {
                String name = parameterNames[index];
                if (name != null) {
                    pathParameters.put(name, segments[index]);
                }
            }
            return pathParameters;
        }
    }

    /** The segment that tells most routes apart, as in {@code /v1/documents}. */
    private static final int RESOURCE_INDEX = 2;

    private final List<Entry> entries;
    private final Map<String, List<Entry>> entriesByResource = new HashMap<>();

    RouteTable(List<Route> routes) {
        entries = routes.stream().map(Entry::fromRoute).toList();
        entries.stream()
                .map(Entry::findResource)
                .filter(Objects::nonNull)
                .forEach(resource -> entriesByResource.put(
                        resource,
                        entries.stream()
                                .filter(entry -> entry.findResource() == null || resource.equals(entry.findResource()))
                                .toList()));
    }

    /** Returns one match for each method that {@code rawPath} supports. A literal path overrides a template. */
    List<Match> findMatches(String rawPath) {
        String[] segments = rawPath.split("/", -1);
        var matches = new ArrayList<Match>();
        boolean hasLiteralMatch = false;
        for (Entry entry : segments.length > RESOURCE_INDEX
                ? entriesByResource.getOrDefault(segments[RESOURCE_INDEX], entries)
                : entries) {
            if (entry.matchesSegments(segments)) {
                var match = new Match(entry.route(), entry.extractParameters(segments));
                hasLiteralMatch |= match.pathParameters().isEmpty();
                matches.add(match);
            }
        }
        if (hasLiteralMatch) {
            matches.removeIf(match -> !match.pathParameters().isEmpty());
        }
        return matches;
    }
}

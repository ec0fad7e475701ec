package io.twinsite.server.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds the routes of a request path. */
final class RouteTable {
    /** A route and the still percent-encoded values of its placeholders. */
    record Match(Route route, Map<String, String> pathParameters) {}

    private record Entry(Route route, String[] templateSegments) {}

    private final List<Entry> entries;

    RouteTable(List<Route> routes) {
        entries = routes.stream()
                .map(route -> new Entry(route, route.pathTemplate().split("/", -1)))
                .toList();
    }

    /** Returns one match for each method that {@code rawPath} supports. A literal path overrides a template. */
    List<Match> findMatches(String rawPath) {
        String[] segments = rawPath.split("/", -1);
        var matches = new ArrayList<Match>();
        for (Entry entry : entries) {
            if (entry.templateSegments().length == segments.length) {
                matchSegments(entry, segments).ifPresent(matches::add);
            }
        }
        if (matches.stream().anyMatch(match -> match.pathParameters().isEmpty())) {
            matches.removeIf(match -> !match.pathParameters().isEmpty());
        }
        return matches;
    }

    private static Optional<Match> matchSegments(Entry entry, String[] segments) {
        var pathParameters = new HashMap<String, String>();
        for (int index = 0; index < segments.length; index++) {
            String template = entry.templateSegments()[index];
            if (template.startsWith("{")) {
                pathParameters.put(template.substring(1, template.length() - 1), segments[index]);
            } else if (!template.equals(segments[index])) {
                return Optional.empty();
            }
        }
        return Optional.of(new Match(entry.route(), pathParameters));
    }
}

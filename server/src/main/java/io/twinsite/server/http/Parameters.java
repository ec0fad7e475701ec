package io.twinsite.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.KeyPrefix;
import io.twinsite.protocol.config.Durations;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** A request's path and query parameters. A value that does not parse ends the request with status 400. */
public final class Parameters {
    public static final String COLLECTION = "collection";

    // Each char is one percent-decoded byte, so keys need not be UTF-8.
    private final Map<String, String> bytesByName = new HashMap<>();

    Parameters(RouteTable.Match match, String uri) {
        try {
            // A plus sign means a space only in the query.
            match.pathParameters()
                    .forEach((name, value) -> bytesByName.put(
                            name, QueryStringDecoder.decodeComponent(value.replace("+", "%2B"), ISO_8859_1)));
            QueryStringDecoder.builder()
                    .charset(ISO_8859_1)
                    .semicolonIsNormalChar(true)
                    .build(uri)
                    .parameters()
                    .forEach((name, values) -> addQueryParameter(match.route(), name, values));
        } catch (IllegalArgumentException exception) {
            throw ApiException.ofInvalidRequest("URL is malformed: " + exception.getMessage());
        }
    }

    /** Applies {@code parser} to the value of {@code name}, and reports its failure as an invalid request. */
    public static <T> T parseValue(String name, String value, Function<String, T> parser) {
        try {
            return parser.apply(value);
        } catch (NumberFormatException exception) {
            throw ApiException.ofInvalidRequest(
                    "%1$s must be a 64-bit decimal integer: %1$s=%2$s".formatted(name, value));
        } catch (IllegalArgumentException exception) {
            throw ApiException.ofInvalidRequest("%s is invalid: %s".formatted(name, exception.getMessage()));
        }
    }

    public <T> Optional<T> findValue(String name, Function<String, T> parser) {
        return Optional.ofNullable(bytesByName.get(name))
                .map(bytes -> parseValue(name, decodeUtf8(name, bytes), parser));
    }

    public <T> T getValue(String name, Function<String, T> parser) {
        return findValue(name, parser)
                .orElseThrow(() -> ApiException.ofInvalidRequest("parameter is required: name=" + name));
    }

    public CollectionName getCollection() {
        return findValue(COLLECTION, CollectionName::parse).orElse(CollectionName.DEFAULT);
    }

    /** Returns the selection by the parameters {@code collection} and {@code key_prefix}, unless both are absent. */
    public Optional<KeyPrefix> findKeyPrefix() {
        return findKey("key_prefix")
                .map(Key::getBytes)
                .or(() -> findValue(COLLECTION, _ -> new byte[0]))
                .map(bytes -> new KeyPrefix(getCollection(), bytes));
    }

    /** The key is in the collection that the request names. */
    public Optional<Key> findKey(String name) {
        return Optional.ofNullable(bytesByName.get(name))
                .map(value -> parseValue(name, value, bytes -> new Key(getCollection(), bytes.getBytes(ISO_8859_1))));
    }

    /** Returns the path parameter {@code key}. */
    public Key getKey() {
        return findKey("key").orElseThrow();
    }

    /** Returns the value of {@code name}, which must be one of {@code choices}; the first is the default. */
    public String getChoice(String name, String... choices) {
        String value = findValue(name, Function.identity()).orElse(choices[0]);
        if (!List.of(choices).contains(value)) {
            throw ApiException.ofInvalidRequest(
                    "%1$s must be one of %2$s: %1$s=%3$s".formatted(name, List.of(choices), value));
        }
        return value;
    }

    public boolean getFlag(String name) {
        String value = getChoice(name, "false", "true", "0", "1");
        return value.equals("true") || value.equals("1");
    }

    public int getPositiveInt(String name, int defaultValue, int limit) {
        long value = findValue(name, Long::parseLong).orElse((long) defaultValue);
        if (value < 1 || value > limit) {
            throw ApiException.ofInvalidRequest("%1$s must be in [1, %2$d]: %1$s=%3$d".formatted(name, limit, value));
        }
        return (int) value;
    }

    public Duration getDuration(String name, Duration defaultValue, Duration limit) {
        Duration value = findValue(name, Durations::parse).orElse(defaultValue);
        if (value.isNegative() || value.compareTo(limit) > 0) {
            throw ApiException.ofInvalidRequest("%1$s must be in [0s, %2$s]: %1$s=%3$s"
                    .formatted(name, Durations.format(limit), Durations.format(value)));
        }
        return value;
    }

    // A misspelled filter would otherwise widen a query or a purge.
    private void addQueryParameter(Route route, String name, List<String> values) {
        if (!route.queryParameters().contains(name)) {
            throw ApiException.ofInvalidRequest(
                    "unknown query parameter: name=%s, accepted=%s".formatted(name, route.queryParameters()));
        }
        if (values.size() > 1) {
            throw ApiException.ofInvalidRequest("query parameter is repeated: name=" + name);
        }
        bytesByName.put(name, values.getFirst());
    }

    private static String decodeUtf8(String name, String bytes) {
        try {
            return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
        } catch (CharacterCodingException _) {
            throw ApiException.ofInvalidRequest("parameter must be UTF-8: name=" + name);
        }
    }
}

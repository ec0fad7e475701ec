package io.twinsite.tools.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;

/** A mutable description of one request, independent of the node that receives it. */
public final class ApiRequest {
    /** Exceeds the longest time that a write is deferred by a lock. */
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(90);

    private final String method;
    private final String path;
    private final Map<String, String> parameters = new LinkedHashMap<>();
    private final HttpRequest.Builder builder;
    private boolean isMarkedReadOnly;

    private ApiRequest(String method, String path) {
        this.method = method;
        this.path = path;
        this.builder =
                HttpRequest.newBuilder().method(method, BodyPublishers.noBody()).timeout(DEFAULT_TIMEOUT);
    }

    /** Creates a request to an {@link ApiPaths} template whose placeholders take {@code values}. */
    public static ApiRequest of(String method, String template, String... values) {
        return new ApiRequest(method, ApiPaths.formatPath(template, values));
    }

    public static ApiRequest get(String template, String... values) {
        return of("GET", template, values);
    }

    public static ApiRequest put(String template, String... values) {
        return of("PUT", template, values);
    }

    public static ApiRequest post(String template, String... values) {
        return of("POST", template, values);
    }

    public static ApiRequest delete(String template, String... values) {
        return of("DELETE", template, values);
    }

    /** Creates a request to a template whose only placeholder is a key, which need not be UTF-8. */
    public static ApiRequest ofKey(String method, String template, Key key) {
        var request = new ApiRequest(
                method, template.replace("{key}", HexFormat.of().withPrefix("%").formatHex(key.getBytes())));
        return request.setCollection(key.getCollection());
    }

    /** Omits the default collection, so that release 0.3.0 accepts the request. */
    public ApiRequest setCollection(CollectionName collection) {
        return collection.isDefault() ? this : setParameter("collection", collection);
    }

    public ApiRequest setParameter(String name, Object value) {
        parameters.put(name, value.toString());
        return this;
    }

    public ApiRequest setParameters(Map<String, String> values) {
        parameters.putAll(values);
        return this;
    }

    public ApiRequest setHeader(String name, String value) {
        builder.setHeader(name, value);
        return this;
    }

    public ApiRequest setBody(byte[] body) {
        builder.method(method, BodyPublishers.ofByteArray(body));
        return this;
    }

    public ApiRequest setBody(String body) {
        return setBody(body.getBytes(UTF_8));
    }

    public ApiRequest setJsonBody(Object value) {
        return setHeader("Content-Type", ApiHeaders.JSON_TYPE).setBody(ApiJson.toBytes(value));
    }

    /** Declares that the request changes nothing, whatever its method, so that it may be sent again. */
    public ApiRequest markReadOnly() {
        isMarkedReadOnly = true;
        return this;
    }

    /** Sets the time limit for the response's headers, and for each read of its body. */
    public ApiRequest setTimeout(Duration timeout) {
        builder.timeout(timeout);
        return this;
    }

    HttpRequest toHttpRequest(URI endpoint, String authorization) {
        return builder.copy()
                .uri(endpoint.resolve(ApiPaths.appendQuery(path, parameters)))
                .setHeader("Authorization", authorization)
                .build();
    }

    boolean isReadOnly() {
        return isMarkedReadOnly || method.equals("GET");
    }

    @Override
    public String toString() {
        return method + " " + path;
    }
}

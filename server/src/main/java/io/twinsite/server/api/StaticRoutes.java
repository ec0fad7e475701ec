package io.twinsite.server.api;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.security.Permission;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the web console and the OpenAPI document from the class path. */
final class StaticRoutes {
    private static final String CONSOLE_SECURITY_POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
                    + "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
                    + "require-trusted-types-for 'script'";
    private static final Pattern ASSET_NAME = Pattern.compile("[a-z-]+\\.(html|js|css|svg)");
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "js", "text/javascript", "css", "text/css", "svg", "image/svg+xml");

    private StaticRoutes() {}

    static List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, "/", Permission.MONITOR, _ -> getAsset("index.html")),
                new Route(
                        HttpMethod.GET,
                        "/console/{name}",
                        null,
                        request -> getAsset(request.parameters().getValue("name", Function.identity()))),
                new Route(HttpMethod.GET, ApiPaths.OPENAPI, Permission.MONITOR, _ -> getOpenApiDocument()));
    }

    private static ApiResponse getAsset(String name) {
        Matcher matcher = ASSET_NAME.matcher(name);
        if (!matcher.matches()) {
            throw new ApiException(ProblemCode.NOT_FOUND, "not a console asset: name=" + name);
        }
        return ApiResponse.ofBytes(
                        CONTENT_TYPES.get(matcher.group(1)) + "; charset=utf-8", readResource("/console/" + name))
                .setHeader(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONSOLE_SECURITY_POLICY);
    }

    private static ApiResponse getOpenApiDocument() {
        try {
            return ApiResponse.ofJson(new YAMLMapper().readTree(readResource("/openapi.yaml")));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static byte[] readResource(String path) {
        try (InputStream stream = StaticRoutes.class.getResourceAsStream(path)) {
            if (stream == null) {
                throw new ApiException(ProblemCode.NOT_FOUND, "no such resource: path=" + path);
            }
            return stream.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}

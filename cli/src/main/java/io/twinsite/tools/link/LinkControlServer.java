package io.twinsite.tools.link;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.config.Credentials.User;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.Problem;
import io.twinsite.protocol.http.ProblemCode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Map;
import java.util.concurrent.Executors;

/** The emulator's control port: GET returns the {@link LinkConditions} and PUT replaces them. */
final class LinkControlServer {
    static final String PATH = "/v1/link";
    private static final int MAX_REQUEST_BYTES = 4096;

    private LinkControlServer() {}

    static void start(Address address, Path credentialsFile, LinkEmulator emulator) throws IOException {
        var server = HttpServer.create(address.toSocketAddress(), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext(PATH, exchange -> handleRequest(exchange, emulator))
                .setAuthenticator(new BasicAuthenticator("twinsite-link") {
                    @Override
                    public boolean checkCredentials(String username, String password) {
                        User admin = Credentials.read(credentialsFile).getUser(Role.ADMIN);
                        return username.equals(admin.username())
                                && MessageDigest.isEqual(
                                        password.getBytes(UTF_8),
                                        admin.password().getBytes(UTF_8));
                    }
                });
        server.start();
    }

    private static void handleRequest(HttpExchange exchange, LinkEmulator emulator) throws IOException {
        try {
            if (exchange.getRequestMethod().equals("PUT")) {
                byte[] body = exchange.getRequestBody().readNBytes(MAX_REQUEST_BYTES);
                emulator.setConditions(ConfigFiles.parse("request", body, Path.of(""), LinkConditions.class, Map.of()));
            }
            sendResponse(exchange, HTTP_OK, ApiHeaders.JSON_TYPE, emulator.getConditions());
        } catch (ConfigException e) {
            var problem = new Problem(
                    "Bad Request", HTTP_BAD_REQUEST, ProblemCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
            sendResponse(exchange, problem.status(), ApiHeaders.PROBLEM_TYPE, problem);
        }
    }

    private static void sendResponse(HttpExchange exchange, int status, String contentType, Object value)
            throws IOException {
        try (exchange) {
            byte[] body = ApiJson.toBytes(value);
            exchange.getResponseHeaders().set("Content-Type", contentType);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}

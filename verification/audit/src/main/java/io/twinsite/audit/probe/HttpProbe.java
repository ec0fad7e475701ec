package io.twinsite.audit.probe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.audit.check.Findings;
import io.twinsite.audit.client.HttpApi;
import io.twinsite.audit.client.Json;
import io.twinsite.audit.client.LocalCluster;
import io.twinsite.audit.history.Site;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;

/** Limits, conditions, attributes, locks and roles over HTTP. */
public final class HttpProbe {
    private static final String DOCUMENTS = "/v1/documents/";
    private static final int MAX_KEY_BYTES = 250;
    private static final int MAX_BODY_BYTES = 20 << 20;
    private static final int MAX_ATTRIBUTE_BYTES = 64 << 10;

    private final LocalCluster cluster;
    private final HttpApi east;
    private final HttpApi west;
    private final Expectations expectations;

    public HttpProbe(LocalCluster cluster, Findings findings) {
        this.cluster = cluster;
        east = new HttpApi(cluster, Site.EAST);
        west = new HttpApi(cluster, Site.WEST);
        expectations = new Expectations("Probe: HTTP", findings);
    }

    public void runProbes() throws IOException {
        probeLimits();
        probeKeys();
        probeAttributes();
        probeLocks();
        probeRoles();
        for (String path : List.of("/v1/status", "/metrics", "/health", "/ready", "/", "/openapi.json")) {
            expectations.expectStatus(200, east.sendRequest("GET", path, ""));
        }
        for (String query : List.of(
                "conflicts?scope=none",
                "conflicts?cursor=x",
                "conflicts?limit=0",
                "changes?cursor=x",
                "changes?partitions=4096",
                "status?x=1")) {
            expectations.expectStatus(400, east.sendRequest("GET", "/v1/" + query, ""), "invalid_request");
        }
    }

    private void probeLimits() {
        String path = DOCUMENTS + "k".repeat(MAX_KEY_BYTES);
        byte[] randomBytes = new byte[MAX_BODY_BYTES / 4 * 3];
        new SplittableRandom(0).nextBytes(randomBytes);
        String body = Base64.getEncoder().encodeToString(randomBytes);
        expectVerdict("applied", path, east.sendRequest("PUT", path, body));
        expectations.expectStatus(400, east.sendRequest("PUT", path + "k", "{}"), "251", "250");
        expectations.expectStatus(413, east.sendRequest("PUT", path, body + "x"), "20971521", "20971520");
        String attribute = '"' + "x".repeat(MAX_ATTRIBUTE_BYTES / 2) + '"';
        expectVerdict("applied", path, east.sendRequest("PUT", path + "/attributes/first", attribute));
        expectations.expectStatus(413, east.sendRequest("PUT", path + "/attributes/_second", attribute), "65536");
        expectations.expectStatus(400, east.sendRequest("POST", path + "/lock?ttl=31s", ""), "31", "30");
        expectations.expectEqual(
                "the largest body is replicated intact",
                true,
                west.sendRequest("GET", path, "").body().equals(body));
    }

    private void probeKeys() {
        for (String key : List.of("a/b", "a b+c", "100%", "?#&", "груз", "<b>", "line\nfeed")) {
            String path = DOCUMENTS + URLEncoder.encode(key, UTF_8).replace("+", "%20");
            expectVerdict("applied", path, east.sendRequest("PUT", path, key, "If-None-Match", "*"));
            expectations.expectStatus(200, west.sendRequest("GET", path, ""), key);
            expectVerdict("applied", path, east.sendRequest("PUT", path, "", "If-Match", "*"));
            expectations.expectEqual(
                    "an empty body", "", west.sendRequest("GET", path, "").body());
        }
    }

    private void probeAttributes() {
        String path = DOCUMENTS + "probe-attributes";
        expectations.expectStatus(404, east.sendRequest("PUT", path + "/attributes/_import", "1"));
        east.sendRequest("PUT", path, "{}");
        for (String cas : List.of("\"0\"", "\"1\"", "\"18446744073709551615\"")) {
            expectations.expectStatus(412, east.sendRequest("PUT", path, "{}", "If-Match", cas));
        }
        expectations.expectStatus(400, east.sendRequest("PUT", path + "/attributes/_vv", "1"));
        expectations.expectStatus(400, east.sendRequest("PUT", path + "/attributes/owner", "{"));
        east.sendRequest("PUT", path + "/attributes/_import", "1");
        expectVerdict("applied", path, east.sendRequest("PUT", path + "/attributes/owner", "2"));
        expectations.expectStatus(200, west.sendRequest("GET", path + "/metadata", ""), "\"attributes\":{\"owner\":2}");
        east.sendRequest("PUT", path, "{}");
        expectations.expectStatus(
                200, east.sendRequest("GET", path + "/metadata", ""), "\"attributes\":{\"_import\":1}");
    }

    private void probeLocks() {
        String path = DOCUMENTS + "probe-lock";
        expectVerdict("applied", path, east.sendRequest("PUT", path, "first"));
        String token = Json.parseTree(
                        west.sendRequest("POST", path + "/lock?ttl=30s", "").body())
                .path("token")
                .asText();
        expectations.expectStatus(423, west.sendRequest("POST", path + "/lock?ttl=1s", ""));
        expectations.expectStatus(
                423, west.sendRequest("DELETE", path + "/lock", "", "Lock-Token", "18446744073709551614"));
        var write = east.sendRequest("PUT", path, "second");
        expectVerdict("pending", path, write);
        expectations.expectStatus(200, west.sendRequest("GET", path, ""), "first");
        expectations.expectStatus(204, west.sendRequest("DELETE", path + "/lock", "", "Lock-Token", token));
        expectVerdict("applied", path, write);
        expectations.expectStatus(412, west.sendRequest("PUT", path, "third", "Lock-Token", token));
    }

    private void probeRoles() throws IOException {
        String path = DOCUMENTS + "probe-roles";
        east.sendRequest("PUT", path, "{}");
        var ascendingRoles = List.of("monitor", "read_only", "importer", "application", "admin");
        for (JsonNode user : Json.parseTree(Files.readString(cluster.directory().resolve("credentials.json")))
                .path("users")) {
            var api = new HttpApi(cluster, Site.EAST, user);
            var responses = List.of(
                    api.sendRequest("GET", "/metrics", ""),
                    api.sendRequest("GET", path, ""),
                    api.sendRequest("PUT", path + "/attributes/_import", "1"),
                    api.sendRequest("PUT", path + "/attributes/owner", "1"),
                    api.sendRequest("POST", "/v1/replication/rewind", ""));
            for (int index = 0; index < responses.size(); index++) {
                expectations.expectStatus(
                        index <= ascendingRoles.indexOf(user.path("role").asText()) ? 200 : 403, responses.get(index));
            }
        }
        var withoutPassword = new HttpApi(cluster, Site.EAST, Json.parseTree("{\"username\": \"admin\"}"));
        expectations.expectStatus(401, withoutPassword.sendRequest("GET", path, ""));
    }

    private void expectVerdict(String verdict, String path, HttpResponse<String> write) {
        expectations.expectStatus(200, write);
        String timestamp = Json.parseTree(write.body()).at("/version/timestamp").asText();
        String timeout = verdict.equals("pending") ? "1s" : "30s";
        expectations.expectStatus(
                200,
                east.sendRequest("GET", path + "/verdict?wait=" + timeout + "&timestamp=" + timestamp, ""),
                verdict);
    }
}

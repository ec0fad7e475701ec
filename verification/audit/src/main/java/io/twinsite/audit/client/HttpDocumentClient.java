package io.twinsite.audit.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinsite.audit.history.Bodies;
import io.twinsite.audit.history.Request;
import io.twinsite.audit.history.Response;
import io.twinsite.audit.history.Response.Outcome;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.util.Locale;

/** Document operations over the HTTP API. */
public record HttpDocumentClient(HttpApi api) implements DocumentClient {
    @Override
    public Response sendRequest(Request request) {
        try {
            HttpResponse<String> response = callEndpoint(request);
            return switch (response.statusCode()) {
                case 200, 201, 204 -> parseSuccess(request, response);
                case 202 -> new Response(Outcome.QUEUED, "");
                default -> new Response(classifyProblem(Json.parseTree(response.body())), response.body());
            };
        } catch (UncheckedIOException e) {
            return new Response(Outcome.AMBIGUOUS, e.toString());
        }
    }

    private HttpResponse<String> callEndpoint(Request request) {
        String path = "/v1/documents/" + request.key();
        long argument = request.argument();
        String[] headers = createHeaders(request);
        return switch (request.kind()) {
            case PUT -> api.sendRequest("PUT", path, new String(Bodies.createBody(argument), UTF_8), headers);
            case DELETE -> api.sendRequest("DELETE", path, "", headers);
            case IMPORT -> api.sendRequest("PUT", path + "/attributes/_import", Long.toString(argument), headers);
            case GET -> api.sendRequest("GET", path, "");
            case INSPECT -> api.sendRequest("GET", path + "/metadata", "");
            case LOCK -> api.sendRequest("POST", path + "/lock?ttl=" + argument + "s", "");
            case UNLOCK -> api.sendRequest("DELETE", path + "/lock", "", headers);
            case VERDICT -> api.sendRequest("GET", path + "/verdict?wait=500ms&timestamp=" + argument, "");
        };
    }

    private static String[] createHeaders(Request request) {
        String operand = Long.toUnsignedString(request.operand());
        return switch (request.condition()) {
            case NONE -> new String[0];
            case ASYNC -> new String[] {"Prefer", "respond-async"};
            case ABSENT -> new String[] {"If-None-Match", "*"};
            case CAS -> new String[] {"If-Match", '"' + operand + '"'};
            case TOKEN -> new String[] {"Lock-Token", operand};
        };
    }

    private static Response parseSuccess(Request request, HttpResponse<String> response) {
        String body = response.body();
        return switch (request.kind()) {
            case GET ->
                Response.createSuccess(
                        Long.parseUnsignedLong(response.headers()
                                .firstValue("ETag")
                                .orElseThrow()
                                .replace("\"", "")),
                        null,
                        Bodies.identifyBody(body.getBytes(UTF_8)));
            case PUT, DELETE, IMPORT, INSPECT -> parseMetadata(request, Json.parseTree(body));
            case LOCK ->
                Response.createSuccess(Json.parseUnsigned(Json.parseTree(body).path("token")), null, 0);
            case UNLOCK -> new Response(Outcome.OK, "");
            case VERDICT ->
                new Response(
                        Outcome.valueOf(
                                Json.parseTree(body).path("verdict").asText().toUpperCase(Locale.ROOT)),
                        "");
        };
    }

    private static Response parseMetadata(Request request, JsonNode metadata) {
        return new Response(
                metadata.path("deleted").asBoolean() ? Outcome.NOT_FOUND : Outcome.OK,
                Json.parseUnsigned(metadata.path("cas")),
                Json.parseVersion(metadata),
                metadata.path("vector").path(request.site().getPeer().getName()).asLong(),
                0,
                "");
    }

    private static Outcome classifyProblem(JsonNode problem) {
        return switch (problem.path("code").asText()) {
            case "not_found" -> Outcome.NOT_FOUND;
            case "precondition_failed" -> Outcome.CONDITION_FAILED;
            case "lost_to_lock_holder" -> Outcome.LOST_TO_HOLDER;
            case "locked", "not_locked", "overloaded", "unavailable", "disk_full" -> Outcome.REFUSED;
            case "not_retained" -> Outcome.NOT_RETAINED;
            case "ambiguous" -> Outcome.AMBIGUOUS;
            default -> Outcome.UNDOCUMENTED;
        };
    }
}

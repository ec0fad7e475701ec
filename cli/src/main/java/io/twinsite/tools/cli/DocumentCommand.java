package io.twinsite.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.Limits;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClusterStatus;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.report.DamagePrinter;
import io.twinsite.tools.report.DocumentPrinter;
import io.twinsite.tools.terminal.Terminal;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "document", description = "Read, write, delete or explain one document.")
final class DocumentCommand {
    /** The JSON output of {@code get}; {@code body} is null unless the bytes are valid UTF-8. */
    record DocumentJson(String key, String cas, @Nullable String body, byte[] bodyBase64) {
        static DocumentJson of(String key, HttpResponse<byte[]> response) {
            String cas = response.headers().firstValue("ETag").orElseThrow().replace("\"", "");
            String text = new String(response.body(), UTF_8);
            return new DocumentJson(
                    key, cas, Arrays.equals(text.getBytes(UTF_8), response.body()) ? text : null, response.body());
        }
    }

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Command(
            name = "get",
            description = "Print a document's body: byte for byte to a file or pipe, escaped to a terminal.")
    void getDocument(@Parameters(paramLabel = "KEY") String key, @Mixin SiteOptions site, @Mixin OutputOptions output) {
        try (var client = site.connectToSite(clusterOptions)) {
            HttpResponse<byte[]> response = client.fetchResponse(ApiRequest.get(ApiPaths.DOCUMENT, key));
            output.printResult(DocumentJson.of(key, response), _ -> Terminal.printBytes(response.body()));
        }
    }

    @Command(name = "put", description = "Write a document. A write to a locked document waits for the lock.")
    void putDocument(
            @Parameters(index = "0", paramLabel = "KEY") String key,
            @Parameters(
                            index = "1",
                            arity = "0..1",
                            paramLabel = "BODY",
                            description = "The body (default: standard input).")
                    @Nullable
                    String body,
            @Option(names = "--file", paramLabel = "FILE", description = "Read the body from this file.") @Nullable
                    Path file,
            @Option(names = "--if-absent", description = "Write only if the document does not exist.") boolean ifAbsent,
            @Mixin CasOptions cas,
            @Mixin SiteOptions site,
            @Mixin OutputOptions output)
            throws IOException {
        if (body != null && file != null) {
            throw new IllegalArgumentException("BODY and --file are mutually exclusive: file=" + file);
        }
        var request =
                ApiRequest.put(ApiPaths.DOCUMENT, key).setBody(body == null ? readBody(file) : body.getBytes(UTF_8));
        if (ifAbsent) {
            request.setHeader("If-None-Match", "*");
        }
        sendWrite(cas.addCondition(request), "Saved " + key, site, output);
    }

    @Command(name = "delete", description = "Delete a document.")
    void deleteDocument(
            @Parameters(paramLabel = "KEY") String key,
            @Mixin CasOptions cas,
            @Mixin SiteOptions site,
            @Mixin OutputOptions output) {
        sendWrite(cas.addCondition(ApiRequest.delete(ApiPaths.DOCUMENT, key)), "Deleted " + key, site, output);
    }

    @Command(name = "explain", description = "Show both sites' versions, locks, queued writes and conflicts for a key.")
    void explainDocument(
            @Parameters(paramLabel = "KEY") String key, @Mixin SiteOptions site, @Mixin OutputOptions output) {
        try (var client = site.connectToSiteOrAny(clusterOptions)) {
            output.printResult(
                    client.fetchJson(ApiRequest.get(ApiPaths.EXPLAIN, key), Explanation.class),
                    DocumentPrinter::printExplanation);
        }
    }

    @Command(name = "accept-loss", description = "Delete a damaged document that has no intact copy, at both sites.")
    void acceptLoss(
            @Parameters(paramLabel = "KEY") String key,
            @Mixin SiteOptions site,
            @Mixin ConfirmationOptions confirmation,
            @Mixin OutputOptions output) {
        try (var client = site.connectToSite(clusterOptions)) {
            DamagePrinter.printSilentNodes(client.fetchJson(ApiRequest.get(ApiPaths.STATUS), ClusterStatus.class), key);
        }
        confirmation.confirmAction(
                "This deletes the document at both sites, if all its replicas confirm that they have no intact copy.");
        sendWrite(ApiRequest.post(ApiPaths.ACCEPT_LOSS, key), "Deleted " + key, site, output);
    }

    private void sendWrite(ApiRequest request, String action, SiteOptions site, OutputOptions output) {
        try (var client = site.connectToSite(clusterOptions)) {
            WriteResult result = client.fetchJson(request, WriteResult.class);
            output.printResult(result, DocumentPrinter.formatWrite(action, result));
        }
    }

    private static byte[] readBody(@Nullable Path file) throws IOException {
        try (InputStream input = file == null ? System.in : new FileInputStream(file.toFile())) {
            byte[] body = input.readNBytes(Limits.MAX_BODY_BYTES + 1);
            if (body.length > Limits.MAX_BODY_BYTES) {
                throw new ToolException(
                        "body is too large: body_bytes>=%d, limit=%d".formatted(body.length, Limits.MAX_BODY_BYTES));
            }
            return body;
        }
    }
}

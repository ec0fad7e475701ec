package io.twinsite.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinsite.model.Key;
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

@Command(name = "document", description = "Read, write, touch, delete or explain one document.")
final class DocumentCommand {
    private static final String EXPIRY_DESCRIPTION = "A duration such as 30m, an RFC 3339 time, never or preserve.";

    /** The JSON output of {@code get}; {@code body} is null unless the bytes are valid UTF-8. */
    record DocumentJson(String key, String cas, @Nullable String body, byte[] bodyBase64) {
        static DocumentJson of(String key, HttpResponse<byte[]> response) {
            String cas = response.headers().firstValue("ETag").orElseThrow().replace("\"", "");
            String text = new String(response.body(), UTF_8);
            return new DocumentJson(
                    key, cas, Arrays.equals(text.getBytes(UTF_8), response.body()) ? text : null, response.body());
        }
    }

    /** The argument and the option that name a document. */
    static final class KeyOptions {
        @Parameters(index = "0", paramLabel = "KEY")
        private String text = "";

        @Mixin
        private final CollectionOptions collection = new CollectionOptions();

        ApiRequest createRequest(String method, String template) {
            return ApiRequest.of(method, template, text).setCollection(collection.getCollection());
        }

        @Override
        public String toString() {
            return Key.formatKey(text, collection.getCollection().formatUnlessDefault());
        }
    }

    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Command(
            name = "get",
            description = "Print a document's body: byte for byte to a file or pipe, escaped to a terminal.")
    void getDocument(@Mixin KeyOptions key, @Mixin SiteOptions site, @Mixin OutputOptions output) {
        try (var client = site.connectToSite(clusterOptions)) {
            HttpResponse<byte[]> response = client.fetchResponse(key.createRequest("GET", ApiPaths.DOCUMENT));
            output.printResult(DocumentJson.of(key.text, response), _ -> Terminal.printBytes(response.body()));
        }
    }

    @Command(name = "put", description = "Write a document. A write to a locked document waits for the lock.")
    void putDocument(
            @Mixin KeyOptions key,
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
            @Option(names = "--expiry", paramLabel = "EXPIRY", description = EXPIRY_DESCRIPTION) @Nullable
                    String expiry,
            @Mixin CasOptions cas,
            @Mixin SiteOptions site,
            @Mixin OutputOptions output)
            throws IOException {
        if (body != null && file != null) {
            throw new IllegalArgumentException("BODY and --file are mutually exclusive: file=" + file);
        }
        var request = key.createRequest("PUT", ApiPaths.DOCUMENT)
                .setBody(body == null ? readBody(file) : body.getBytes(UTF_8));
        if (expiry != null) {
            request.setParameter("expiry", expiry);
        }
        if (ifAbsent) {
            request.setHeader("If-None-Match", "*");
        }
        sendWrite(cas.addCondition(request), "Saved " + key, site, output);
    }

    @Command(name = "touch", description = "Change only a document's expiry time.")
    void touchDocument(
            @Mixin KeyOptions key,
            @Parameters(index = "1", paramLabel = "EXPIRY", description = EXPIRY_DESCRIPTION) String expiry,
            @Mixin CasOptions cas,
            @Mixin SiteOptions site,
            @Mixin OutputOptions output) {
        var request = key.createRequest("POST", ApiPaths.TOUCH).setParameter("expiry", expiry);
        sendWrite(cas.addCondition(request), "Touched " + key, site, output);
    }

    @Command(name = "delete", description = "Delete a document.")
    void deleteDocument(
            @Mixin KeyOptions key, @Mixin CasOptions cas, @Mixin SiteOptions site, @Mixin OutputOptions output) {
        sendWrite(cas.addCondition(key.createRequest("DELETE", ApiPaths.DOCUMENT)), "Deleted " + key, site, output);
    }

    @Command(name = "explain", description = "Show both sites' versions, locks, queued writes and conflicts for a key.")
    void explainDocument(@Mixin KeyOptions key, @Mixin SiteOptions site, @Mixin OutputOptions output) {
        try (var client = site.connectToSiteOrAny(clusterOptions)) {
            output.printResult(
                    client.fetchJson(key.createRequest("GET", ApiPaths.EXPLAIN), Explanation.class),
                    DocumentPrinter::printExplanation);
        }
    }

    @Command(name = "accept-loss", description = "Delete a damaged document that has no intact copy, at both sites.")
    void acceptLoss(
            @Mixin KeyOptions key,
            @Mixin SiteOptions site,
            @Mixin ConfirmationOptions confirmation,
            @Mixin OutputOptions output) {
        try (var client = site.connectToSite(clusterOptions)) {
            DamagePrinter.printSilentNodes(
                    client.fetchJson(ApiRequest.get(ApiPaths.STATUS), ClusterStatus.class), key.toString());
        }
        confirmation.confirmAction(
                "This deletes the document at both sites, if all its replicas confirm that they have no intact copy.");
        sendWrite(key.createRequest("POST", ApiPaths.ACCEPT_LOSS), "Deleted " + key, site, output);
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

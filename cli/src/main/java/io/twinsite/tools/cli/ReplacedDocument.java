package io.twinsite.tools.cli;

import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.http.ConflictRestoreResult;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiRequest;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The document that the restore of a loser is about to replace.
 *
 * @param file receives the document, or null if it needs no copy
 */
record ReplacedDocument(
        ConflictRestoreResult preview, @Nullable Path file) {
    static ReplacedDocument fromPreview(ConflictRestoreResult preview, @Nullable Path requestedFile) {
        if (preview.replaced() == null || Boolean.TRUE.equals(preview.replaced().deleted())) {
            return new ReplacedDocument(preview, null);
        }
        return new ReplacedDocument(
                preview,
                requestedFile != null || preview.replacedInLog()
                        ? requestedFile
                        : Path.of("replaced-%d.json".formatted(preview.cas())));
    }

    String describeRetention() {
        if (file != null) {
            return "The current body is saved to %s first.".formatted(file.toAbsolutePath());
        }
        return preview.replacedInLog()
                ? "The conflict record keeps the current document as its winner."
                : "The current document is deleted, so no body is lost.";
    }

    /** Writes the file durably. An identical file from an earlier attempt is no error. */
    void saveDocument() throws IOException {
        if (file == null) {
            return;
        }
        String json = Terminal.formatJson(Objects.requireNonNull(preview.replaced())) + "\n";
        if (Files.exists(file) && !Arrays.equals(Files.readAllBytes(file), json.getBytes(StandardCharsets.UTF_8))) {
            throw new ToolException(
                    "the file exists, so nothing was restored; pass another with --save-replaced: file=" + file);
        }
        ConfigFiles.writeText(file, json);
    }

    /** Makes {@code request} fail if the document has changed since the preview. */
    ApiRequest addCondition(ApiRequest request) {
        return request.setHeader("If-Match", "\"" + preview.cas() + "\"");
    }
}

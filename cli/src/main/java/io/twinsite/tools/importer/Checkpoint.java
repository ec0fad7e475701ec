package io.twinsite.tools.importer;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.twinsite.files.AtomicFiles;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.DecimalString;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The state from which an importer resumes. Every change up to {@code cursors} has been imported, unless its document is
 * among {@code pendingDocuments}. A locked or failing document therefore does not hold the cursors back.
 *
 * @param startedAtEnd whether the documents that changed before the first start were skipped
 * @param cursors by partition; the others start at their beginning
 */
record Checkpoint(
        int formatVersion,
        String site,
        boolean startedAtEnd,
        Map<Integer, String> cursors,
        List<PendingDocument> pendingDocuments) {
    private static final int FORMAT_VERSION = 1;
    private static final Pattern CURSOR = Pattern.compile("([0-9]+)\\.[0-9a-f_-]+");

    /** {@code cas} is the document's CAS when it was last seen. */
    @SuppressWarnings("ArrayRecordComponent")
    record PendingDocument(
            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String collection,

            byte[] key,
            @DecimalString long cas) {}

    Checkpoint(String site, boolean startedAtEnd, Map<Integer, String> cursors, List<PendingImport> pendingImports) {
        this(
                FORMAT_VERSION,
                site,
                startedAtEnd,
                cursors,
                pendingImports.stream()
                        .map(change -> new PendingDocument(
                                change.key().getCollection().formatUnlessDefault(),
                                change.key().getBytes(),
                                change.cas()))
                        .toList());
    }

    /**
     * Returns the checkpoint in {@code file}, unless there is none, or it skipped documents that {@code settings} include.
     * Throws {@link ToolException} for any other content, so that the file is not overwritten.
     */
    static Optional<Checkpoint> readFile(Path file, ImporterSettings settings) {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        String message =
                "not an importer's checkpoint for site=%s and format_version=%d; delete it to start again: file=%s"
                        .formatted(settings.site(), FORMAT_VERSION, file);
        try {
            Checkpoint checkpoint = ApiJson.fromBytes(Files.readAllBytes(file), Checkpoint.class);
            if (checkpoint == null || !checkpoint.isValid(settings.site())) {
                throw new ToolException(message);
            }
            return Optional.of(checkpoint).filter(_ -> settings.startsAtEnd() || !checkpoint.startedAtEnd());
        } catch (IOException e) {
            throw new ToolException("cannot read the checkpoint: file=%s, cause=%s".formatted(file, e), e);
        } catch (UncheckedIOException | IllegalArgumentException e) {
            throw new ToolException(message, e);
        }
    }

    void writeFile(Path file) throws IOException {
        AtomicFiles.writeText(file, new String(ApiJson.toBytes(this), StandardCharsets.UTF_8));
    }

    List<PendingImport> listPendingImports() {
        return pendingDocuments.stream()
                .map(document -> new PendingImport(
                        new Key(CollectionName.parseOrDefault(document.collection()), document.key()),
                        null,
                        document.cas(),
                        0))
                .toList();
    }

    private boolean isValid(String expectedSite) {
        return formatVersion == FORMAT_VERSION
                && expectedSite.equals(site)
                && cursors != null
                && cursors.entrySet().stream().allMatch(entry -> isCursor(entry.getKey(), entry.getValue()))
                && pendingDocuments != null
                && pendingDocuments.stream().allMatch(document -> document != null && document.key() != null)
                && listPendingImports().stream().allMatch(change -> change.cas() != 0);
    }

    private static boolean isCursor(int partition, String text) {
        var matcher = CURSOR.matcher(String.valueOf(text));
        return matcher.matches() && matcher.group(1).equals(String.valueOf(partition));
    }
}

package io.twinsite.tools.api;

import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ConflictExportLine;
import io.twinsite.protocol.http.ConflictExportLine.Summary;
import io.twinsite.protocol.http.ConflictFilter;
import io.twinsite.protocol.http.ConflictJson;
import io.twinsite.protocol.http.ConflictPage;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the conflict records that match {@code filter}. */
public record ConflictQueries(ApiClient client, ConflictFilter filter) {
    /** Returns {@code limit} records, or all that remain; the server's own pages may be shorter. */
    public ConflictPage fetchPage(int limit, @Nullable String firstCursor) {
        var conflicts = new ArrayList<ConflictJson>();
        var notes = new LinkedHashSet<String>();
        ApiRequest request = createListRequest();
        String cursor = firstCursor;
        do {
            if (cursor != null) {
                request.setParameter("cursor", cursor);
            }
            var page = client.fetchJson(request.setParameter("limit", limit - conflicts.size()), ConflictPage.class);
            conflicts.addAll(page.conflicts());
            notes.addAll(page.notes());
            cursor = page.nextCursor();
        } while (cursor != null && conflicts.size() < limit);
        return new ConflictPage(conflicts, cursor, List.copyOf(notes));
    }

    /** Streams every record, and then the summary, to {@code writer} as JSON Lines. */
    public Summary exportRecords(Writer writer) {
        return streamExport(line -> writeLine(writer, line));
    }

    /** Passes every record to {@code consumer}, in no particular order, or throws if a leader is unreachable. */
    public void scanRecords(Consumer<ConflictJson> consumer) {
        Summary summary = scanReachableRecords(consumer);
        if (!summary.complete() && !summary.reachedAllPartitions()) {
            throw new ToolException("cannot read the conflict log: " + String.join("; ", summary.notes()));
        }
    }

    /** Like {@link #scanRecords}, but the result says whether a leader was unreachable. */
    public Summary scanReachableRecords(Consumer<ConflictJson> consumer) {
        return streamExport(line -> Optional.ofNullable(
                        ApiJson.fromString(line, ConflictExportLine.class).conflict())
                .ifPresent(consumer));
    }

    /** Unlike an export, a page sends nothing while a large record crosses the link. */
    ApiRequest createListRequest() {
        return ApiRequest.get(ApiPaths.CONFLICTS)
                .setParameters(filter.toParameters())
                .setTimeout(ConflictPage.CROSS_SITE_TIMEOUT.plusMinutes(1));
    }

    private Summary streamExport(Consumer<String> lineConsumer) {
        var request = ApiRequest.get(ApiPaths.CONFLICT_EXPORT).setParameters(filter.toParameters());
        return client.streamLines(request, lineConsumer)
                .map(lastLine ->
                        ApiJson.fromString(lastLine, ConflictExportLine.class).summary())
                .orElseThrow(() -> new ToolException("the export is truncated: it ended without a summary"));
    }

    private static void writeLine(Writer writer, String line) {
        try {
            writer.append(Terminal.escapeText(line)).append('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

package io.twinsite.tools.migrate;

import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ChangeJson;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.api.ApiClient;
import io.twinsite.tools.api.ApiException;
import io.twinsite.tools.api.ApiRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the target site's change feed. Its cursors expire if the site has gone backward or is another one. */
final class TargetHistory {
    private final ApiClient api;
    private final Path checkpointFile;
    private List<String> cursors;

    TargetHistory(ApiClient api, List<String> cursors, Path checkpointFile) {
        this.api = api;
        this.cursors = cursors;
        this.checkpointFile = checkpointFile;
    }

    /** Throws if the site has a document or a tombstone, because nothing tells a copy from an application's write. */
    void requireNoDocuments() {
        api.streamJsonLines(ApiRequest.get(ApiPaths.CHANGES), ChangeJson.class, line -> {
            if (line.collection() == null || !line.collection().startsWith(ChangeCopier.SYSTEM_SCOPE + ".")) {
                throw new ToolException(("the target has documents and there is no checkpoint, so copies could replace"
                                + " applications' writes; name the earlier run's --checkpoint, or pass --overwrite if no"
                                + " application writes the source's keys at the target: key=%s, file=%s")
                        .formatted(line.key(), checkpointFile));
            }
        });
    }

    /** Returns the present cursors, or null if the site is unavailable. Throws if the previous ones have expired. */
    @Nullable
    List<String> tryAdvanceCursors() {
        try {
            // In this order, a loss between the two requests expires one of the two sets.
            List<String> newCursors = readStartCursors("now");
            if (!cursors.isEmpty() && !cursors.equals(newCursors)) {
                var _ = readStartCursors(String.join(",", cursors));
            }
            cursors = newCursors;
            return newCursors;
        } catch (ToolException exception) {
            if (exception instanceof ApiException problem && problem.getCode() == ProblemCode.CURSOR_EXPIRED) {
                throw new ToolException(
                        "the target may have lost copied documents, or is another site; unless applications have"
                                + " switched, delete the checkpoint and pass --overwrite to copy everything again: file="
                                + checkpointFile,
                        exception);
            }
            return null;
        }
    }

    private List<String> readStartCursors(String cursor) {
        var startCursors = new ArrayList<String>();
        api.streamJsonLines(
                ApiRequest.get(ApiPaths.CHANGES).setParameter("kinds", "start").setParameter("cursor", cursor),
                ChangeJson.class,
                line -> startCursors.add(line.cursor()));
        startCursors.sort(null);
        return startCursors;
    }
}

package io.twinsite.tools.api;

import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.ConflictFeedLine;
import io.twinsite.tools.ToolException;
import io.twinsite.tools.terminal.Terminal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The position in both sites' conflict feeds, optionally kept in a file. Thread-safe. */
public final class ConflictCursors {
    private static final int FORMAT_VERSION = 1;

    private final @Nullable Path file;
    private final State state;
    private boolean isDirty = true;

    private record State(int formatVersion, boolean startsAtEnd, Map<String, Map<Integer, String>> cursorsBySite) {}

    /** Resumes from {@code file} if it exists, which then overrides {@code startsAtEnd}. */
    public ConflictCursors(@Nullable Path file, boolean startsAtEnd) throws IOException {
        this.file = file;
        this.state = file == null || Files.notExists(file)
                ? new State(FORMAT_VERSION, startsAtEnd, new TreeMap<>())
                : readState(file);
    }

    /** Returns whether {@code site} is new and starts at its end. That holds only once, also across restarts. */
    synchronized boolean registerSite(String site) {
        return state.cursorsBySite().putIfAbsent(site, new TreeMap<>()) == null && state.startsAtEnd();
    }

    synchronized void advanceCursor(ConflictFeedLine line) {
        state.cursorsBySite().computeIfAbsent(line.site(), _ -> new TreeMap<>()).put(line.partition(), line.cursor());
        isDirty = true;
    }

    /** A partition without a cursor starts at its beginning. */
    synchronized ApiRequest addCursors(ApiRequest request, String site) {
        var cursors = state.cursorsBySite().getOrDefault(site, Map.of()).values();
        return cursors.isEmpty() ? request : request.setParameter("cursor", String.join(",", cursors));
    }

    synchronized void saveCursors() {
        if (file != null && isDirty) {
            ConfigFiles.writeText(file, Terminal.formatJson(state));
            isDirty = false;
        }
    }

    private static State readState(Path file) throws IOException {
        String message =
                "--cursor-file is not a cursor file of format version %d: file=%s".formatted(FORMAT_VERSION, file);
        try {
            State state = ApiJson.fromBytes(Files.readAllBytes(file), State.class);
            if (state == null || state.formatVersion() != FORMAT_VERSION || state.cursorsBySite() == null) {
                throw new ToolException(message);
            }
            return state;
        } catch (UncheckedIOException e) {
            throw new ToolException(message, e);
        }
    }
}

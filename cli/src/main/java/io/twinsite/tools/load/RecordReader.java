package io.twinsite.tools.load;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonEOFException;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Limits;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses UTF-8 JSON Lines, or one JSON array, into documents whose bodies keep the input's exact bytes. */
public final class RecordReader {
    /** Holds the largest body in base64, and attributes whose names are escaped throughout. */
    private static final int MAX_LINE_BYTES = Limits.MAX_BODY_BYTES / 3 * 4 + 8 * Limits.MAX_ATTRIBUTE_BYTES;

    private static final JsonFactory JSON_FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(MAX_LINE_BYTES)
                    .build())
            .build();

    /** Jackson's messages end with advice about its own API, which a user cannot follow. */
    private static final Pattern JACKSON_ADVICE =
            Pattern.compile("(: enable `| \\(not recognized as| \\(for \\w+ starting).*");

    private final RecordSplitter lines;
    private final @Nullable DocumentFields fields;
    private final ExportMarkers exportMarkers = new ExportMarkers();
    private boolean allowsIncomplete;
    private CollectionName defaultCollection = CollectionName.DEFAULT;

    /** With {@code fields}, each record is a document; otherwise it has the fields {@code key} and {@code body}. */
    public RecordReader(InputStream input, @Nullable DocumentFields fields) {
        this.lines = new RecordSplitter(input, MAX_LINE_BYTES);
        this.fields = fields;
    }

    /** Sets whether the input may be empty, or hold the first line of an export without its last. */
    public void setAllowsIncomplete(boolean allowsIncomplete) {
        this.allowsIncomplete = allowsIncomplete;
    }

    /** Sets the collection of the lines that name none. */
    public void setDefaultCollection(CollectionName defaultCollection) {
        this.defaultCollection = defaultCollection;
    }

    /** Returns whether records of different collections would look alike, if the input had any. */
    boolean mayOmitCollections() {
        return fields != null && fields.collectionField() == null;
    }

    public long getReadByteCount() {
        return lines.getReadByteCount();
    }

    /** Returns null at the end of the input; a bad record throws a {@link ToolException} that names its line. */
    @Nullable
    LoadRecord readRecord() throws IOException {
        while (true) {

            try {
                byte[] line = lines.readRecord();
                if (line == null) {
                    if (!allowsIncomplete) {
                        requireCompleteInput();
                    }
                    return null;
                }
                LoadRecord record = parseLine(line);
                if (record != null) {
                    return record;
                }
            } catch (JsonEOFException e) {
                throw createLineException(
                        "the JSON value is incomplete; the file is truncated, or a record spans lines", e);
            } catch (JsonProcessingException e) {
                throw createLineException(
                        "not valid UTF-8 JSON: "
                                + JACKSON_ADVICE.matcher(e.getOriginalMessage()).replaceFirst(""),
                        e);
            } catch (IllegalArgumentException e) {
                throw createLineException(String.valueOf(e.getMessage()), e);
            }
        }
    }

    private void requireCompleteInput() {
        if (lines.getReadByteCount() == 0) {
            throw new IllegalArgumentException(
                    "the input is empty, as after a killed export; to accept an empty input, pass --allow-incomplete");
        }
        if (exportMarkers.isLastLineMissing()) {
            throw new IllegalArgumentException(
                    "the export is truncated: its last line is missing; to load a part of an export, pass --allow-incomplete");
        }
    }

    /** Returns null for a blank line. */
    private @Nullable LoadRecord parseLine(byte[] line) throws IOException {
        try (JsonParser parser = JSON_FACTORY.createParser(line)) {
            if (parser.nextToken() == null) {
                return null;
            }
            if (parser.isExpectedStartObjectToken()) {
                int startOffset = (int) parser.currentTokenLocation().getByteOffset();
                LoadRecord record = fields == null
                        ? new RecordParser(parser, line).parseRecord(lines.getLineNumber(), defaultCollection)
                        : new DocumentParser(parser, line, fields)
                                .parseRecord(lines.getLineNumber(), defaultCollection);
                exportMarkers.countMarkers(
                        line, startOffset, (int) parser.currentLocation().getByteOffset());
                if (parser.nextToken() == null) {
                    return record;
                }
            }
            throw new IllegalArgumentException(
                    "each line or list element must hold exactly one JSON object, and a line must end with LF or CRLF");
        }
    }

    private ToolException createLineException(String message, Exception cause) {
        return new ToolException("line %d: %s".formatted(lines.getLineNumber(), message), cause);
    }
}

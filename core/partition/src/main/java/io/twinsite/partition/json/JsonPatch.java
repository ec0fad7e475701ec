package io.twinsite.partition.json;

import io.twinsite.partition.api.BodyEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies a sequence of edits to a copy of a body. Each edit sees the result of those before it. */
public final class JsonPatch {
    private final List<PathEditor> editors = new ArrayList<>();
    private final SearchKeys keys = new SearchKeys();
    private final byte[] text;
    private final int maxDepth;
    private @Nullable JsonScanner bodyScanner;
    private @Nullable JsonValue root;

    /** Null {@code body} starts from an empty object or array, whichever the first of {@code edits} needs. */
    public JsonPatch(byte @Nullable [] body, List<BodyEdit> edits) {
        this(body, edits, JsonPath::parse, JsonPath.MAX_DEPTH);
    }

    /** {@code pathParser} interprets the path of each edit. {@code maxDepth} limits the nesting of the text. */
    public JsonPatch(
            byte @Nullable [] body, List<BodyEdit> edits, Function<String, JsonPath> pathParser, int maxDepth) {
        this.maxDepth = maxDepth;
        for (BodyEdit edit : edits) {
            editors.add(new PathEditor(edit, pathParser.apply(edit.path()), maxDepth, keys));
        }
        text = body != null
                ? body
                : Slice.EMPTY.encloseInBrackets(editors.getFirst().needsArrayRoot());
    }

    /**
     * Replaces the validating pass over the body with a faster one, and returns whether that succeeded.
     * Requires that the body is valid JSON, and that the edits only set and remove fields.
     */
    public boolean tryLocateFields() {
        root = FieldLocator.locateFields(text, keys);
        return root != null;
    }

    /** Parses about {@code maxBytes} of the body and the values ahead of the edits, and returns whether all are parsed. */
    public boolean scanBytes(int maxBytes) {
        int remainingBytes = getBodyScanner().scanBytes(maxBytes);
        for (PathEditor editor : editors) {
            remainingBytes = editor.getValueScanner().scanBytes(remainingBytes);
        }
        return remainingBytes > 0;
    }

    /** Returns the new value of a counter, or null for any other operation. After a failure the patch is unusable. */
    public @Nullable Long applyEdit(int editIndex) throws PathException {
        return editors.get(editIndex).applyEdit(getRoot());
    }

    public byte[] toBytes() throws PathException {
        return getRoot().toDocumentBytes();
    }

    private JsonScanner getBodyScanner() {
        if (bodyScanner == null) {
            bodyScanner = new JsonScanner(text, keys, 0, maxDepth);
        }
        return bodyScanner;
    }

    private JsonValue getRoot() throws PathException {
        if (root == null) {
            root = getBodyScanner().readDocument();
        }
        return root;
    }
}

package io.twinsite.partition.document;

import com.fasterxml.jackson.core.StreamReadConstraints;
import io.twinsite.model.AttributeRules;
import io.twinsite.model.Attributes;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.AttributeEdit.Operation;
import io.twinsite.partition.api.AttributePath;
import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.json.JsonPatch;
import io.twinsite.partition.json.JsonPath;
import io.twinsite.partition.json.PathException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Applies validated edits to a copy of one document's user and local attributes. */
final class AttributeEditor {
    private final long newCas;
    private final MutableAttributes userAttributes;
    private final MutableAttributes localAttributes;
    private @Nullable Map<String, OpenPatch> openPatchesByName;
    private int editIndex;

    /** The edits inside one attribute, which share one pass over its text. */
    private static final class OpenPatch {
        final JsonPatch patch;
        final int editCount;
        int appliedCount;

        OpenPatch(JsonPatch patch, int editCount) {
            this.patch = patch;
            this.editCount = editCount;
        }
    }

    AttributeEditor(Attributes userAttributes, Attributes localAttributes, long newCas) {
        this.userAttributes = new MutableAttributes(userAttributes);
        this.localAttributes = new MutableAttributes(localAttributes);
        this.newCas = newCas;
    }

    static boolean isJson(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return SimpleJson.isSimpleValue(bytes, 0, bytes.length) || AttributeRules.isValidJson(text);
    }

    void applyEdits(List<AttributeEdit> edits) throws RequestException {
        for (editIndex = 0; editIndex < edits.size(); editIndex++) {
            var edit = edits.get(editIndex);
            try {
                applyEdit(edits, edit);
            } catch (PathException exception) {
                throw createFailure(exception.getCode(), String.valueOf(exception.getMessage()), edit);
            }
        }
    }

    Attributes getUserAttributes() {
        return userAttributes.toAttributes();
    }

    Attributes getLocalAttributes() {
        return localAttributes.toAttributes();
    }

    private void applyEdit(List<AttributeEdit> edits, AttributeEdit edit) throws RequestException, PathException {
        var names = AttributePath.parse(edit.path());
        String name = names.getFirst();
        var attributes = Attributes.isLocalName(name) ? localAttributes : userAttributes;
        if (names.size() > 1) {
            editField(edits, name, attributes);
            return;
        }
        if (edit.operation() != Operation.UPSERT) {
            checkExistence(attributes.findJson(name) != null, edit);
        }
        attributes.setJson(name, edit.operation() == Operation.REMOVE ? null : expandValue(edit));
    }

    private void editField(List<AttributeEdit> edits, String name, MutableAttributes attributes)
            throws RequestException, PathException {
        if (openPatchesByName == null) {
            openPatchesByName = new HashMap<>();
        }
        OpenPatch open = openPatchesByName.get(name);
        if (open == null) {
            open = openPatch(edits.subList(editIndex, edits.size()), name, attributes.findJsonBytes(name));
            openPatchesByName.put(name, open);
        }
        var _ = open.patch.applyEdit(open.appliedCount++);
        if (open.appliedCount == open.editCount) {
            openPatchesByName.remove(name);
            attributes.setJsonBytes(name, open.patch.toBytes());
        }
    }

    /** Collects the edits of the fields of {@code name}, up to the next edit of that whole attribute. */
    private OpenPatch openPatch(List<AttributeEdit> remainingEdits, String name, byte @Nullable [] attributeJson)
            throws RequestException {
        var first = remainingEdits.getFirst();
        if (attributeJson == null && !first.createParents()) {
            throw createFailure(ErrorCode.PATH_NOT_FOUND, "a parent of the attribute path does not exist", first);
        }
        List<BodyEdit> fieldEdits = remainingEdits.stream()
                .filter(edit -> AttributePath.parse(edit.path()).getFirst().equals(name))
                .takeWhile(AttributeEdit::isFieldEdit)
                .map(this::toBodyEdit)
                .toList();
        var patch = new JsonPatch(
                attributeJson, fieldEdits, AttributeEditor::parseFieldPath, StreamReadConstraints.DEFAULT_MAX_DEPTH);
        // A stored attribute has been validated.
        var _ = patch.tryLocateFields();
        return new OpenPatch(patch, fieldEdits.size());
    }

    private BodyEdit toBodyEdit(AttributeEdit edit) {
        var operation = switch (edit.operation()) {
            case UPSERT -> BodyEdit.Operation.UPSERT;
            case INSERT -> BodyEdit.Operation.INSERT;
            case REPLACE -> BodyEdit.Operation.REPLACE;
            case REMOVE -> BodyEdit.Operation.REMOVE;
        };
        return new BodyEdit(
                operation, edit.path(), expandValue(edit).getBytes(StandardCharsets.UTF_8), edit.createParents());
    }

    private static JsonPath parseFieldPath(String path) {
        var names = AttributePath.parse(path);
        return JsonPath.ofNames(names.subList(1, names.size()));
    }

    private void checkExistence(boolean exists, AttributeEdit edit) throws RequestException {
        if (exists && edit.operation() == Operation.INSERT) {
            throw createFailure(ErrorCode.PATH_EXISTS, "the attribute path already exists", edit);
        }
        if (!exists && (edit.operation() == Operation.REPLACE || edit.operation() == Operation.REMOVE)) {
            throw createFailure(ErrorCode.PATH_NOT_FOUND, "the attribute path does not exist", edit);
        }
    }

    private String expandValue(AttributeEdit edit) {
        return edit.expandMacro() ? "\"0x" + HexFormat.of().toHexDigits(Long.reverseBytes(newCas)) + "\"" : edit.json();
    }

    private RequestException createFailure(ErrorCode code, String reason, AttributeEdit edit) {
        return new RequestException(new Response.Failure(code, reason + ": path=" + edit.path(), editIndex));
    }
}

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
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies validated edits to a copy of one document's user and local attributes. */
final class AttributeEditor {
    private final long newCas;
    private final MutableAttributes userAttributes;
    private final MutableAttributes localAttributes;
    private int editIndex;

    AttributeEditor(Attributes userAttributes, Attributes localAttributes, long newCas) {
        this.userAttributes = new MutableAttributes(userAttributes);
        this.localAttributes = new MutableAttributes(localAttributes);
        this.newCas = newCas;
    }

    static boolean isJson(String text) {
        return SimpleJson.isSimpleValue(text) || AttributeRules.isValidJson(text);
    }

    void applyEdits(List<AttributeEdit> edits) throws RequestException {
        for (editIndex = 0; editIndex < edits.size(); editIndex++) {
            var edit = edits.get(editIndex);
            try {
                applyEdit(edit);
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

    private void applyEdit(AttributeEdit edit) throws RequestException, PathException {
        var names = AttributePath.parse(edit.path());
        String name = names.getFirst();
        var attributes = Attributes.isLocalName(name) ? localAttributes : userAttributes;
        if (names.size() > 1) {
            attributes.setJson(name, editField(attributes.findJson(name), names, edit));
            return;
        }
        if (edit.operation() != Operation.UPSERT) {
            checkExistence(attributes.findJson(name) != null, edit);
        }
        attributes.setJson(name, edit.operation() == Operation.REMOVE ? null : expandValue(edit));
    }

    private String editField(@Nullable String attributeJson, List<String> names, AttributeEdit edit)
            throws RequestException, PathException {
        if (attributeJson == null && !edit.createParents()) {
            throw createFailure(ErrorCode.PATH_NOT_FOUND, "a parent of the attribute path does not exist", edit);
        }
        var operation = switch (edit.operation()) {
            case UPSERT -> BodyEdit.Operation.UPSERT;
            case INSERT -> BodyEdit.Operation.INSERT;
            case REPLACE -> BodyEdit.Operation.REPLACE;
            case REMOVE -> BodyEdit.Operation.REMOVE;
        };
        var patch = new JsonPatch(
                attributeJson == null ? null : attributeJson.getBytes(StandardCharsets.UTF_8),
                List.of(new BodyEdit(
                        operation,
                        edit.path(),
                        expandValue(edit).getBytes(StandardCharsets.UTF_8),
                        edit.createParents())),
                _ -> JsonPath.ofNames(names.subList(1, names.size())),
                StreamReadConstraints.DEFAULT_MAX_DEPTH);
        var _ = patch.applyEdit(0);
        return new String(patch.toBytes(), StandardCharsets.UTF_8);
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

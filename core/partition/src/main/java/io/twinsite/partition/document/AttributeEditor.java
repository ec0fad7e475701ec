package io.twinsite.partition.document;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinsite.model.Attributes;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.AttributeEdit.Operation;
import io.twinsite.partition.api.AttributePath;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Response;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies validated edits to a copy of one document's user and local attributes. */
final class AttributeEditor {
    // An edit inside an attribute rewrites its JSON, which must not round the numbers beside it.
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();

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
        try {
            return SimpleJson.isSimpleValue(text) || !JSON.readTree(text).isMissingNode();
        } catch (JsonProcessingException | NumberFormatException exception) {
            return false;
        }
    }

    void applyEdits(List<AttributeEdit> edits) throws RequestException {
        for (editIndex = 0; editIndex < edits.size(); editIndex++) {
            var edit = edits.get(editIndex);
            try {
                applyEdit(edit);
            } catch (JsonProcessingException exception) {
                throw createFailure(ErrorCode.VALUE_INVALID, exception.getOriginalMessage(), edit);
            }
        }
    }

    Attributes getUserAttributes() {
        return userAttributes.toAttributes();
    }

    Attributes getLocalAttributes() {
        return localAttributes.toAttributes();
    }

    private void applyEdit(AttributeEdit edit) throws RequestException, JsonProcessingException {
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
            throws RequestException, JsonProcessingException {
        var root = JSON.createObjectNode();
        if (attributeJson != null) {
            root.set(names.getFirst(), JSON.readTree(attributeJson));
        }
        var parent = root;
        for (String name : names.subList(0, names.size() - 1)) {
            parent = getChildObject(parent, name, edit);
        }
        checkExistence(parent.has(names.getLast()), edit);
        if (edit.operation() == Operation.REMOVE) {
            parent.remove(names.getLast());
        } else {
            parent.set(names.getLast(), JSON.readTree(expandValue(edit)));
        }
        // Unlike the string writer, the byte writer escapes an unpaired surrogate, which UTF-8 cannot encode.
        return new String(JSON.writeValueAsBytes(root.get(names.getFirst())), StandardCharsets.UTF_8);
    }

    private ObjectNode getChildObject(ObjectNode parent, String name, AttributeEdit edit) throws RequestException {
        if (parent.get(name) instanceof ObjectNode child) {
            return child;
        }
        if (parent.has(name)) {
            throw createFailure(ErrorCode.PATH_MISMATCH, "a parent of the attribute path is not an object", edit);
        }
        if (!edit.createParents()) {
            throw createFailure(ErrorCode.PATH_NOT_FOUND, "a parent of the attribute path does not exist", edit);
        }
        return parent.putObject(name);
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

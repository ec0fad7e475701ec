package io.twinsite.partition.document;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.partition.api.AttributeEdit;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Update;
import java.util.Locale;

/** Describes a write that has no resulting content, for {@link ConflictRecord.BodyState#NOT_EVALUATED}. */
public final class RequestContents {
    private RequestContents() {}

    /** Returns the request as JSON, with the user attributes that it sets. {@code error} says why it has no result. */
    public static Content createContent(Request.Write write, String error) {
        Update update = write.update();
        ObjectNode request = JsonNodeFactory.instance.objectNode().put("error", error);
        ArrayNode operations = request.putArray("operations");
        for (AttributeEdit edit : update.listAttributeEdits()) {
            ObjectNode operation =
                    addOperation(operations, edit.operation().name()).put("attribute", edit.path());
            if (edit.operation() != AttributeEdit.Operation.REMOVE) {
                operation.put("value", edit.json());
            }
        }
        addBodyOperations(update, operations);
        if (!write.hasDefaultExpiry()) {
            addOperation(operations, write.expiry().preserving() ? "set_initial_expiry" : "set_expiry")
                    .put("expiry_ms", write.expiry().millis());
        }
        return new Content(0, Content.RAW, request.toString().getBytes(UTF_8), collectUserAttributes(update));
    }

    private static void addBodyOperations(Update update, ArrayNode operations) {
        switch (update) {
            case Update.Put put -> addOperation(operations, "set_body").put("value_base64", put.body());
            case Update.Delete() -> addOperation(operations, "delete");
            case Update.Edit edit -> {
                if (edit.body() != null) {
                    addOperation(operations, "set_body").put("value_base64", edit.body());
                }
            }
            case Update.Patch patch ->
                patch.bodyEdits()
                        .forEach(edit -> addOperation(
                                        operations, edit.operation().name())
                                .put("path", edit.path())
                                .put("value_base64", edit.json()));
            case Update.Increment increment ->
                addOperation(operations, increment.decrements() ? "decrement" : "increment")
                        .put("value", Long.toUnsignedString(increment.delta()));
        }
    }

    private static ObjectNode addOperation(ArrayNode operations, String name) {
        return operations.addObject().put("operation", name.toLowerCase(Locale.ROOT));
    }

    private static Attributes collectUserAttributes(Update update) {
        var editor = new AttributeEditor(Attributes.EMPTY, Attributes.EMPTY, 0);
        try {
            editor.applyEdits(update.listAttributeEdits().stream()
                    .filter(edit -> edit.operation() != AttributeEdit.Operation.REMOVE)
                    .map(edit -> AttributeEdit.ofUpsert(edit.path(), edit.json()))
                    .toList());
        } catch (RequestException _) {
            // The edits contradict each other, so only the operations can describe them.
            return Attributes.EMPTY;
        }
        return editor.getUserAttributes();
    }
}

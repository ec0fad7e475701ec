package io.twinsite.partition.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinsite.partition.api.BodyEdit.Operation;
import io.twinsite.partition.api.ErrorCode;
import java.math.BigInteger;
import java.util.List;

/** The sub-document operations on a Jackson tree. A path is a list of field names and integer indexes. */
record TreeModel(JsonNode root) {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    JsonNode findValue(List<Object> path) throws PathException {
        JsonNode node = root;
        for (Object component : path) {
            node = findChild(node, component);
            requireThat(node != null, ErrorCode.PATH_NOT_FOUND);
        }
        return node;
    }

    /** Returns the new value of a counter, or null. */
    Long applyEdit(Operation operation, List<Object> path, List<JsonNode> values, boolean createParents)
            throws PathException {
        if (List.of(Operation.ARRAY_APPEND, Operation.ARRAY_PREPEND, Operation.ARRAY_ADD_UNIQUE)
                .contains(operation)) {
            extendArray(operation, path, values, createParents);
            return null;
        }
        requireThat(!path.isEmpty(), ErrorCode.PATH_INVALID);
        Object last = path.getLast();
        switch (operation) {
            case UPSERT, INSERT -> {
                requireThat(last instanceof String, ErrorCode.PATH_INVALID);
                JsonNode parent = findParent(path, createParents);
                requireThat(findChild(parent, last) == null || operation == Operation.UPSERT, ErrorCode.PATH_EXISTS);
                setChild(parent, last, values.getFirst());
            }
            case REPLACE, REMOVE -> {
                findValue(path);
                JsonNode parent = findParent(path, false);
                if (operation == Operation.REPLACE) {
                    setChild(parent, last, values.getFirst());
                } else if (parent instanceof ArrayNode array) {
                    array.remove(resolveIndex(array, last));
                } else {
                    ((ObjectNode) parent).remove((String) last);
                }
            }
            case ARRAY_INSERT -> {
                requireThat(last instanceof Integer index && index >= 0, ErrorCode.PATH_INVALID);
                JsonNode array = findParent(path, false);
                requireThat(array.isArray(), ErrorCode.PATH_MISMATCH);
                requireThat((int) last <= array.size(), ErrorCode.PATH_NOT_FOUND);
                values.reversed().forEach(value -> ((ArrayNode) array).insert((int) last, value));
            }
            default -> {
                return addToCounter(
                        findParent(path, createParents), last, values.getFirst().bigIntegerValue());
            }
        }
        return null;
    }

    private void extendArray(Operation operation, List<Object> path, List<JsonNode> values, boolean createParents)
            throws PathException {
        boolean isUnique = operation == Operation.ARRAY_ADD_UNIQUE;
        requireThat(!isUnique || values.getFirst().isValueNode(), ErrorCode.VALUE_INVALID);
        if (createParents && !path.isEmpty() && findChild(findParent(path, true), path.getLast()) == null) {
            createChild(findParent(path, true), path.getLast(), NODES.arrayNode());
        }
        JsonNode array = findValue(path);
        requireThat(array.isArray(), ErrorCode.PATH_MISMATCH);
        if (isUnique) {
            String text = values.getFirst().toString();
            requireThat(array.valueStream().map(JsonNode::toString).noneMatch(text::equals), ErrorCode.PATH_EXISTS);
            requireThat(array.valueStream().allMatch(JsonNode::isValueNode), ErrorCode.PATH_MISMATCH);
        }
        int index = operation == Operation.ARRAY_PREPEND ? 0 : array.size();
        values.reversed().forEach(value -> ((ArrayNode) array).insert(index, value));
    }

    private static long addToCounter(JsonNode parent, Object component, BigInteger delta) throws PathException {
        if (findChild(parent, component) == null) {
            createChild(parent, component, NODES.numberNode(0));
        }
        JsonNode counter = findChild(parent, component);
        requireThat(counter.isIntegralNumber(), ErrorCode.PATH_MISMATCH);
        requireThat(counter.canConvertToLong(), ErrorCode.NUMBER_TOO_LARGE);
        JsonNode sum = NODES.numberNode(counter.bigIntegerValue().add(delta));
        requireThat(sum.canConvertToLong(), ErrorCode.VALUE_INVALID);
        setChild(parent, component, sum);
        return sum.longValue();
    }

    private JsonNode findParent(List<Object> path, boolean createParents) throws PathException {
        JsonNode node = root;
        for (int depth = 0; depth < path.size() - 1; depth++) {
            if (findChild(node, path.get(depth)) == null) {
                requireThat(createParents && path.get(depth + 1) instanceof String, ErrorCode.PATH_NOT_FOUND);
                createChild(node, path.get(depth), NODES.objectNode());
            }
            node = findChild(node, path.get(depth));
        }
        return node;
    }

    private static JsonNode findChild(JsonNode parent, Object component) throws PathException {
        requireThat(component instanceof String ? parent.isObject() : parent.isArray(), ErrorCode.PATH_MISMATCH);
        return component instanceof String name ? parent.get(name) : parent.get(resolveIndex(parent, component));
    }

    private static void createChild(JsonNode parent, Object component, JsonNode child) throws PathException {
        requireThat(component instanceof String, ErrorCode.PATH_NOT_FOUND);
        setChild(parent, component, child);
    }

    private static void setChild(JsonNode parent, Object component, JsonNode child) {
        if (parent instanceof ArrayNode array) {
            array.set(resolveIndex(array, component), child);
        } else {
            ((ObjectNode) parent).set((String) component, child);
        }
    }

    private static int resolveIndex(JsonNode array, Object component) {
        return (int) component == -1 ? array.size() - 1 : (int) component;
    }

    static void requireThat(boolean condition, ErrorCode code) throws PathException {
        if (!condition) {
            throw new PathException(code, "the model refused the operation");
        }
    }
}

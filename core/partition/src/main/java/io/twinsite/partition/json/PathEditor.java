package io.twinsite.partition.json;

import static io.twinsite.partition.json.JsonValue.NOT_FOUND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.BodyEdit.Operation;
import io.twinsite.partition.api.ErrorCode;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Applies one {@link BodyEdit}. */
final class PathEditor {
    private static final Pattern INTEGER = Pattern.compile("-?[0-9]++");
    private static final Pattern DELTA = Pattern.compile("-?[1-9][0-9]{0,18}");

    private final BodyEdit edit;
    private final SearchKeys keys;
    private final JsonPath path;
    private final List<JsonPath.Component> components;

    /** Scans the edit's values as an array, at the depth of the container that receives them. */
    private final JsonScanner valueScanner;

    /** The deepest container on the path that exists, and the member that component {@code depth} selects in it. */
    private record Match(JsonValue container, int depth, int memberIndex) {
        boolean isFound() {
            return memberIndex != NOT_FOUND;
        }
    }

    /** Adds the edit's keys to {@code keys}. {@code maxDepth} limits the nesting of the result. */
    PathEditor(BodyEdit edit, JsonPath path, int maxDepth, SearchKeys keys) {
        this.edit = edit;
        this.keys = keys;
        this.path = path;
        components = path.getComponents();
        keys.addPath(path);
        if (edit.operation() == Operation.ARRAY_ADD_UNIQUE) {
            keys.addKey(components.size(), /* isArray= */ true, SearchKeys.CONTAINER_KEY);
            keys.addKey(
                    components.size(),
                    /* isArray= */ true,
                    SearchKeys.getScalarKey(new String(edit.json(), ISO_8859_1).trim()));
        }
        int depth = isPathOfArray() ? components.size() : Math.max(0, components.size() - 1);
        byte[] values = Slice.ofBytes(edit.json()).encloseInBrackets(/* isArray= */ true);
        valueScanner = new JsonScanner(values, keys, depth, maxDepth);
    }

    JsonScanner getValueScanner() {
        return valueScanner;
    }

    boolean needsArrayRoot() {
        return components.isEmpty() ? isPathOfArray() : components.getFirst().name() == null;
    }

    /** Returns the new value of a counter, or null for any other operation. */
    @Nullable
    Long applyEdit(JsonValue root) throws PathException {
        path.requireValid();
        if (components.isEmpty() && !isPathOfArray()) {
            throw new PathException(ErrorCode.PATH_INVALID, "the path must not be empty");
        }
        switch (edit.operation()) {
            case UPSERT, INSERT -> putField(root, readSingleValue());
            case REPLACE -> {
                JsonValue value = readSingleValue();
                Match match = requireMatch(root);
                match.container().setValue(match.memberIndex(), value);
            }
            case REMOVE -> {
                Match match = requireMatch(root);
                match.container().removeMember(match.memberIndex());
            }
            case ARRAY_APPEND, ARRAY_PREPEND, ARRAY_ADD_UNIQUE -> extendArray(root, readValues());
            case ARRAY_INSERT -> insertElements(root, readValues());
            case COUNTER -> {
                return addToCounter(root, readDelta());
            }
        }
        return null;
    }

    private boolean isPathOfArray() {
        return edit.operation() == Operation.ARRAY_APPEND
                || edit.operation() == Operation.ARRAY_PREPEND
                || edit.operation() == Operation.ARRAY_ADD_UNIQUE;
    }

    private void putField(JsonValue root, JsonValue value) throws PathException {
        if (components.getLast().name() == null) {
            throw new PathException(ErrorCode.PATH_INVALID, "the path must end with a field name");
        }
        Match match = findMatch(root);
        if (!match.isFound()) {
            createField(match, value);
        } else if (edit.operation() == Operation.INSERT) {
            throw new PathException(ErrorCode.PATH_EXISTS, "the path already exists");
        } else {
            match.container().setValue(match.memberIndex(), value);
        }
    }

    private void extendArray(JsonValue root, JsonValue values) throws PathException {
        String uniqueKey = edit.operation() == Operation.ARRAY_ADD_UNIQUE
                ? readSingleValue().getElementKey()
                : null;
        if (SearchKeys.CONTAINER_KEY.equals(uniqueKey)) {
            throw new PathException(ErrorCode.VALUE_INVALID, "a unique value must not be an object or an array");
        }
        JsonValue array = root;
        if (!components.isEmpty()) {
            Match match = edit.createParents() ? findMatch(root) : requireMatch(root);
            if (!match.isFound()) {
                createField(match, values);
                return;
            }
            array = match.container().getValue(match.memberIndex());
        }
        if (!array.isArray()) {
            throw PathException.ofMismatch("array");
        }
        if (uniqueKey != null) {
            requireUnique(array, uniqueKey);
        }
        array.insertElements(edit.operation() == Operation.ARRAY_PREPEND ? 0 : array.countMembers(), values);
    }

    private void requireUnique(JsonValue array, String key) throws PathException {
        if (array.findKey(key, keys, components.size()) != NOT_FOUND) {
            throw new PathException(ErrorCode.PATH_EXISTS, "the array already contains the value");
        }
        if (array.findKey(SearchKeys.CONTAINER_KEY, keys, components.size()) != NOT_FOUND) {
            throw PathException.ofMismatch("array of scalars");
        }
    }

    private void insertElements(JsonValue root, JsonValue values) throws PathException {
        var last = components.getLast();
        if (last.name() != null || last.index() == JsonPath.LAST_INDEX) {
            throw new PathException(ErrorCode.PATH_INVALID, "the path must end with a non-negative index");
        }
        Match match = findMatch(root);
        if (match.depth() < components.size() - 1
                || last.index() > match.container().countMembers()) {
            throw PathException.ofNotFound();
        }
        match.container().insertElements(last.index(), values);
    }

    private long addToCounter(JsonValue root, long delta) throws PathException {
        Match match = findMatch(root);
        if (!match.isFound()) {
            createField(match, JsonValue.ofText(Long.toString(delta)));
            return delta;
        }
        String number = match.container().getValue(match.memberIndex()).getElementKey();
        if (!INTEGER.matcher(number).matches()) {
            throw PathException.ofMismatch("integer");
        }
        try {
            long sum = Math.addExact(Long.parseLong(number), delta);
            match.container().setValue(match.memberIndex(), JsonValue.ofText(Long.toString(sum)));
            return sum;
        } catch (NumberFormatException _) {
            throw new PathException(ErrorCode.NUMBER_TOO_LARGE, "the counter is not a signed 64-bit integer");
        } catch (ArithmeticException _) {
            throw new PathException(ErrorCode.VALUE_INVALID, "the counter would overflow: delta=" + delta);
        }
    }

    private Match findMatch(JsonValue root) throws PathException {
        JsonValue container = root;
        for (int depth = 0; ; depth++) {
            int memberIndex = container.findMember(components.get(depth), keys, depth);
            if (memberIndex == NOT_FOUND || depth == components.size() - 1) {
                return new Match(container, depth, memberIndex);
            }
            container = container.getValue(memberIndex);
        }
    }

    private Match requireMatch(JsonValue root) throws PathException {
        Match match = findMatch(root);
        if (!match.isFound()) {
            throw PathException.ofNotFound();
        }
        return match;
    }

    /** Creates the missing part of the path, which must consist of field names. */
    private void createField(Match match, JsonValue value) throws PathException {
        JsonValue parent = match.container();
        for (int depth = match.depth(); depth < components.size(); depth++) {
            String name = components.get(depth).name();
            boolean isLast = depth == components.size() - 1;
            if (name == null || !(isLast || edit.createParents())) {
                throw PathException.ofNotFound();
            }
            JsonValue child = isLast ? value : JsonValue.ofText("{}");
            parent.addField(name, child);
            parent = child;
        }
    }

    private JsonValue readValues() throws PathException {
        JsonValue values = valueScanner.readValue();
        if (values.countMembers() == 0) {
            throw new PathException(ErrorCode.VALUE_INVALID, "the value is empty");
        }
        return values;
    }

    private JsonValue readSingleValue() throws PathException {
        JsonValue values = readValues();
        if (values.countMembers() > 1) {
            throw new PathException(
                    ErrorCode.VALUE_INVALID, "the operation takes one value: value_count=" + values.countMembers());
        }
        return values.getValue(0);
    }

    private long readDelta() throws PathException {
        var text = new String(edit.json(), ISO_8859_1);
        try {
            if (DELTA.matcher(text).matches()) {
                return Long.parseLong(text);
            }
        } catch (NumberFormatException _) {
            // Reported below, like any other invalid delta.
        }
        throw new PathException(ErrorCode.DELTA_INVALID, "the delta must be a non-zero signed 64-bit integer");
    }
}

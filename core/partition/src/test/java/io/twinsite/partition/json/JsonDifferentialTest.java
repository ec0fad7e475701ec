package io.twinsite.partition.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import io.twinsite.partition.api.BodyEdit;
import io.twinsite.partition.api.BodyEdit.Operation;
import io.twinsite.partition.api.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Compares patches and lookups with {@link TreeModel}, on bodies with and without runs. */
class JsonDifferentialTest {
    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final int MAX_PATH_COUNT = 16;
    private static final List<String> NAMES = List.of("a", "b", "é😀", "a.b", "[0]", "x`y", "q\"\\\n", "a b");
    private static final List<String> WHITESPACE = List.of("", "", "", " ", "\r\n\t");
    private static final List<String> SCALARS = List.of(
            "1", "-7", "2.5", "null", "true", "\"1\"", "\"é,]}\\\"\"", "9223372036854775807", "9223372036854775808");

    private Random random;

    private interface PathOperation {
        Object runOperation() throws PathException, IOException;
    }

    @Property(tries = 3000, shrinking = ShrinkingMode.OFF)
    void patchesLikeTreeModel(@ForAll long seed) throws IOException, PathException {
        random = new Random(seed);
        String body = generateJson(3, true);
        var model = new TreeModel(JSON.readTree(body));
        var edits = new ArrayList<BodyEdit>();
        var expectedResults = new ArrayList<Object>();
        // Only the last edit may fail, so that most patches have several edits that depend on each other.
        for (int remainingCount = 2 * MAX_PATH_COUNT; remainingCount > 0; remainingCount--) {
            var candidate = new TreeModel(model.root().deepCopy());
            Object result = applyRandomEdit(candidate, edits);
            if (result instanceof ErrorCode && remainingCount > 1) {
                edits.removeLast();
            } else {
                expectedResults.add(result);
                model = candidate;
            }
        }

        var patch = new JsonPatch(body.getBytes(UTF_8), edits);
        for (int stepCount = random.nextInt(4); stepCount > 0; stepCount--) {
            patch.scanBytes(1 + random.nextInt(body.length()));
        }

        for (int index = 0; index < edits.size(); index++) {
            int editIndex = index;
            assertThat(captureResult(() -> patch.applyEdit(editIndex))).isEqualTo(expectedResults.get(index));
        }
        if (!(expectedResults.getLast() instanceof ErrorCode)) {
            assertThat(JSON.readTree(patch.toBytes())).hasToString(model.root().toString());
        }
    }

    @Property(tries = 1000, shrinking = ShrinkingMode.OFF)
    void readsLikeTreeModel(@ForAll long seed) throws IOException {
        random = new Random(seed);
        String body = generateJson(3, true);
        var model = new TreeModel(JSON.readTree(body));
        var paths = IntStream.range(0, MAX_PATH_COUNT)
                .mapToObj(_ -> generatePath(model.root()))
                .toList();
        var parsedPaths =
                paths.stream().map(path -> JsonPath.parse(formatPath(path))).toList();

        var lookup = new JsonLookup(body.getBytes(UTF_8), parsedPaths, JsonPath.MAX_DEPTH);

        for (List<Object> path : paths) {
            JsonPath parsedPath = JsonPath.parse(formatPath(path));
            assertThat(captureResult(() -> JSON.readTree(lookup.readValue(parsedPath))))
                    .isEqualTo(captureResult(() -> model.findValue(path)));
            assertThat(captureResult(() -> lookup.countMembers(parsedPath))).isEqualTo(captureResult(() -> {
                TreeModel.requireThat(model.findValue(path).isContainerNode(), ErrorCode.PATH_MISMATCH);
                return model.findValue(path).size();
            }));
        }
    }

    @Property(tries = 1000, shrinking = ShrinkingMode.OFF)
    void changesOnlyTheBytesOfReplacedValue(@ForAll long seed) throws IOException, PathException {
        random = new Random(seed);
        String body = " [" + generateJson(3, true) + "]\n";
        var model = new TreeModel(JSON.readTree(body));
        var components = new ArrayList<Object>();
        while (components.isEmpty() || captureResult(() -> model.findValue(components)) instanceof ErrorCode) {
            components.clear();
            components.addAll(generatePath(model.root()));
        }
        JsonPath path = JsonPath.parse(formatPath(components));
        byte[] oldValue = new JsonLookup(body.getBytes(UTF_8), List.of(path), JsonPath.MAX_DEPTH).readValue(path);
        var edit = new BodyEdit(Operation.REPLACE, formatPath(components), "\"marker\"".getBytes(UTF_8), false);

        var patch = new JsonPatch(body.getBytes(UTF_8), List.of(edit));
        patch.applyEdit(0);

        var result = new String(patch.toBytes(), UTF_8);
        assertThat(result).containsOnlyOnce("\"marker\"");
        assertThat(result.replace("\"marker\"", new String(oldValue, UTF_8))).isEqualTo(body);
    }

    private Object applyRandomEdit(TreeModel model, List<BodyEdit> edits) throws IOException {
        Operation operation = pickElement(List.of(Operation.values()));
        List<Object> path = generatePath(model.root());
        String json = switch (operation) {
            case COUNTER -> pickElement(List.of("1", "-3", "9223372036854775807", "-9223372036854775808"));
            case ARRAY_APPEND, ARRAY_PREPEND, ARRAY_INSERT ->
                generateJson(1, false) + (random.nextBoolean() ? "" : "," + generateJson(0, false));
            case ARRAY_ADD_UNIQUE -> generateJson(random.nextInt(5) / 4, false);
            default -> generateJson(2, random.nextInt(10) == 0);
        };
        boolean createParents = random.nextBoolean();
        edits.add(new BodyEdit(operation, formatPath(path), json.getBytes(UTF_8), createParents));
        List<JsonNode> values = JSON.readTree("[" + json + "]").valueStream().toList();
        return captureResult(() -> model.applyEdit(operation, path, values, createParents));
    }

    private String generateJson(int maxDepth, boolean mayBeLarge) {
        boolean isLarge = mayBeLarge && random.nextInt(8) == 0;
        String json;
        if (maxDepth == 0 || random.nextInt(6) == 0) {
            json = isLarge ? '"' + "x".repeat(random.nextInt(2 * JsonScanner.RUN_BYTES)) + '"' : pickElement(SCALARS);
        } else {
            boolean isArray = random.nextBoolean();
            int childDepth = isLarge ? random.nextInt(Math.min(2, maxDepth)) : maxDepth - 1;
            int firstNameIndex = random.nextInt(NAMES.size());
            json = IntStream.range(firstNameIndex, firstNameIndex + random.nextInt(isLarge ? 600 : 5))
                    .mapToObj(index ->
                            (isArray ? "" : generateName(index)) + generateJson(childDepth, mayBeLarge && !isLarge))
                    .collect(joining(",", isArray ? "[" : "{", pickElement(WHITESPACE) + (isArray ? "]" : "}")));
        }
        return pickElement(WHITESPACE) + json + pickElement(WHITESPACE);
    }

    private String generateName(int index) {
        String name = index < NAMES.size() ? NAMES.get(index) : "field" + index;
        return pickElement(WHITESPACE) + new TextNode(name) + pickElement(WHITESPACE) + ":";
    }

    /** Returns a path that mostly exists. */
    private List<Object> generatePath(JsonNode root) {
        var path = new ArrayList<Object>();
        JsonNode node = root;
        while (!node.isEmpty() && random.nextInt(5) > 0) {
            int index = random.nextBoolean() ? node.size() - 1 : random.nextInt(node.size());
            if (node.isArray()) {
                path.add(index == node.size() - 1 && random.nextBoolean() ? -1 : index);
                node = node.get(index);
            } else {
                Map.Entry<String, JsonNode> field =
                        List.copyOf(node.properties()).get(index);
                path.add(field.getKey());
                node = field.getValue();
            }
        }
        while (random.nextInt(3) == 0 && path.size() < 8) {
            path.add(random.nextInt(3) == 0 ? (Object) (node.size() - 1 + random.nextInt(3)) : pickElement(NAMES));
        }
        return path;
    }

    private static String formatPath(List<Object> path) {
        var text = new StringBuilder();
        for (Object component : path) {
            if (component instanceof String name) {
                String quoted = new TextNode(name).toString();
                String escaped = quoted.substring(1, quoted.length() - 1).replace("`", "``");
                text.append(text.isEmpty() ? "" : ".").append(name.matches("\\w+") ? name : "`" + escaped + "`");
            } else {
                text.append('[').append(component).append(']');
            }
        }
        return text.toString();
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static Object captureResult(PathOperation operation) throws IOException {
        try {
            return operation.runOperation();
        } catch (PathException exception) {
            return exception.getCode();
        }
    }
}

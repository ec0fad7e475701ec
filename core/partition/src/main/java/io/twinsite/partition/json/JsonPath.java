package io.twinsite.partition.json;

import io.twinsite.partition.api.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A path such as {@code stops[-1].dock}. Names are written with JSON escapes. Backticks quote dots and brackets, and a
 * doubled backtick is literal. An invalid path fails when it is used, so that a request reports its first failure.
 */
public final class JsonPath {
    /** The limit on a path's components and on a body's nesting. */
    public static final int MAX_DEPTH = 32;

    static final int LAST_INDEX = -1;

    private static final Pattern INDEX = Pattern.compile("\\[(-1|[0-9]{1,18})]");
    private static final Pattern NAME = Pattern.compile("(?:[^.\\[\\]`]++|`[^`]*+`)++");
    private static final Pattern BACKTICKS = Pattern.compile("`(`?)");

    private final List<Component> components;
    private final @Nullable PathException failure;

    /** A field name, or an array index if {@code name} is null. */
    record Component(@Nullable String name, int index) {}

    private JsonPath(List<Component> components, @Nullable PathException failure) {
        this.components = components;
        this.failure = failure;
    }

    public static JsonPath parse(String text) {
        try {
            return new JsonPath(parseComponents(text), null);
        } catch (PathException failure) {
            return new JsonPath(List.of(), failure);
        }
    }

    public static JsonPath ofNames(List<String> names) {
        return new JsonPath(names.stream().map(name -> new Component(name, 0)).toList(), null);
    }

    void requireValid() throws PathException {
        if (failure != null) {
            throw failure;
        }
    }

    /** Returns no components for the root, or if the path is invalid. */
    List<Component> getComponents() {
        return components;
    }

    private static List<Component> parseComponents(String text) throws PathException {
        var components = new ArrayList<Component>();
        var matcher = NAME.matcher(text);
        for (int offset = 0; offset < text.length(); offset = matcher.end()) {
            boolean isIndex = text.charAt(offset) == '[';
            boolean needsDot = !isIndex && offset > 0;
            matcher.usePattern(isIndex ? INDEX : NAME).region(needsDot ? offset + 1 : offset, text.length());
            if ((needsDot && text.charAt(offset) != '.') || !matcher.lookingAt()) {
                throw new PathException(ErrorCode.PATH_INVALID, "the path has a syntax error: offset=" + offset);
            }
            if (components.size() == MAX_DEPTH) {
                throw new PathException(
                        ErrorCode.PATH_TOO_DEEP, "the path has too many components: limit=" + MAX_DEPTH);
            }
            components.add(
                    isIndex
                            ? new Component(null, (int) Math.min(Long.parseLong(matcher.group(1)), Integer.MAX_VALUE))
                            : new Component(decodeName(matcher.group()), 0));
        }
        return components;
    }

    private static String decodeName(String quoted) throws PathException {
        String escaped =
                quoted.indexOf('`') < 0 ? quoted : BACKTICKS.matcher(quoted).replaceAll("$1");
        if (escaped.chars().noneMatch(character -> character < ' ' || character == '"' || character == '\\')) {
            return escaped;
        }
        String name = JsonStrings.decodeString('"' + escaped + '"');
        if (name == null) {
            throw new PathException(ErrorCode.PATH_INVALID, "a field name is not escaped as JSON: name=" + escaped);
        }
        return name;
    }
}

package io.twinsite.partition.api;

import io.twinsite.model.AttributeRules;
import io.twinsite.model.Attributes;
import io.twinsite.model.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/** Parses an attribute name followed by dot-separated field names. Backticks quote a name; a doubled one is literal. */
public final class AttributePath {
    public static final int MAX_LENGTH = AttributeRules.MAX_PATH_LENGTH;
    public static final int MAX_DEPTH = 32;

    private static final char QUOTE = '`';

    private AttributePath() {}

    /**
     * Returns the attribute name and then the field names.
     *
     * @throws MalformedDataException if {@code path} is invalid, exceeds a limit or has an array index
     */
    public static List<String> parse(String path) {
        if (path.length() > MAX_LENGTH) {
            throw new MalformedDataException(
                    "attribute path is too long: path_length=%d, limit=%d".formatted(path.length(), MAX_LENGTH));
        }
        if (isPlainName(path)) {
            return List.of(path);
        }
        var names = splitNames(path);
        if (names.contains("") || names.size() > MAX_DEPTH) {
            throw new MalformedDataException(
                    "attribute path must have 1 to %d non-empty names: path=%s".formatted(MAX_DEPTH, path));
        }
        return names;
    }

    /** Returns whether {@code path} is an attribute name without quotes or fields. */
    public static boolean isPlainName(String path) {
        return !path.isEmpty() && path.indexOf('.') < 0 && path.indexOf(QUOTE) < 0 && path.indexOf('[') < 0;
    }

    /** Returns whether {@code path} is the plain name of a local attribute. */
    public static boolean isLocalAttribute(String path) {
        return isPlainName(path) && Attributes.isLocalName(path);
    }

    private static List<String> splitNames(String path) {
        var names = new ArrayList<String>();
        var name = new StringBuilder();
        boolean isQuoted = false;
        int index = 0;
        while (index < path.length()) {
            char character = path.charAt(index++);
            if (character == QUOTE && isQuoted && index < path.length() && path.charAt(index) == QUOTE) {
                name.append(path.charAt(index++));
            } else if (character == QUOTE) {
                isQuoted = !isQuoted;
            } else if (character == '.' && !isQuoted) {
                names.add(name.toString());
                name.setLength(0);
            } else if (character == '[' && !isQuoted) {
                throw new MalformedDataException("attribute path must not have an array index: path=" + path);
            } else {
                name.append(character);
            }
        }
        if (isQuoted) {
            throw new MalformedDataException("attribute path has an unclosed backtick: path=" + path);
        }
        names.add(name.toString());
        return names;
    }
}

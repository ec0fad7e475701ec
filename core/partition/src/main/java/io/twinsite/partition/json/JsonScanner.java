package io.twinsite.partition.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.twinsite.partition.api.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Validates JSON text and divides its large containers into {@link Segment}s, in one resumable pass. An operation then
 * parses only a few runs again, so the cost of a request does not grow with the product of its paths and its body.
 */
final class JsonScanner {
    /** A run ends at this size, and a larger member is a segment of its own. */
    static final int RUN_BYTES = 2048;

    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private final byte[] text;
    private final SearchKeys keys;
    private final int rootDepth;
    private final int maxDepth;
    private final JsonParser parser;

    /** Whether {@code parser} reads a masked copy of {@code text}, whose field names may differ. */
    private final boolean isMasked;

    /** Reused, so that a small container allocates nothing. The first {@code openCount} are in use. */
    private final List<OpenContainer> containers = new ArrayList<>();

    private int openCount;
    private int tokenOffset;
    private int rootOffset = -1;
    private @Nullable List<Segment> rootSegments;
    private State state = State.RUNNING;

    private enum State {
        RUNNING,
        VALID,
        INVALID,
        TOO_DEEP
    }

    /** {@code rootDepth} containers enclose {@code text} in its document, which may nest {@code maxDepth} of them. */
    JsonScanner(byte[] text, SearchKeys keys, int rootDepth, int maxDepth) {
        this.text = text;
        this.keys = keys;
        this.rootDepth = rootDepth;
        this.maxDepth = maxDepth;
        byte[] maskedText = JsonStrings.maskSurrogateEscapes(text);
        isMasked = maskedText != text;
        try {
            // A shared factory would retain clients' field names, whatever their size.
            parser = JSON.copy().createParser(maskedText);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Parses about {@code maxBytes}, and returns how many of them remain unused. */
    int scanBytes(int maxBytes) {
        int startOffset = tokenOffset;
        try {
            while (state == State.RUNNING && tokenOffset - startOffset < maxBytes) {
                readToken();
            }
        } catch (IOException _) {
            state = State.INVALID;
        }
        return Math.max(0, maxBytes - (tokenOffset - startOffset));
    }

    /** Completes the pass over a document, and returns its root. */
    JsonValue readDocument() throws PathException {
        return readRoot("body", ErrorCode.BODY_NOT_JSON, ErrorCode.BODY_TOO_DEEP);
    }

    /** Completes the pass over an edit's value, and returns it. */
    JsonValue readValue() throws PathException {
        return readRoot("value", ErrorCode.VALUE_INVALID, ErrorCode.VALUE_TOO_DEEP);
    }

    private JsonValue readRoot(String subject, ErrorCode invalidCode, ErrorCode tooDeepCode) throws PathException {
        scanBytes(Integer.MAX_VALUE);
        if (state == State.TOO_DEEP) {
            throw new PathException(tooDeepCode, "the %s is nested too deeply: limit=%d".formatted(subject, maxDepth));
        }
        if (state == State.INVALID) {
            throw new PathException(invalidCode, "the %s is not JSON: token_offset=%d".formatted(subject, tokenOffset));
        }
        return new JsonValue(new Slice(text, rootOffset, trimWhitespace(text.length)), rootSegments);
    }

    private void readToken() throws IOException {
        JsonToken token = parser.nextToken();
        boolean isRootComplete = openCount == 0 && rootOffset >= 0;
        if (token == null || isRootComplete) {
            state = token == null && isRootComplete ? State.VALID : State.INVALID;
            parser.close();
            return;
        }
        tokenOffset = (int) parser.currentTokenLocation().getByteOffset();
        if (token.isStructEnd()) {
            closeContainer();
        } else if (openCount == 0) {
            rootOffset = tokenOffset;
        } else if (token == JsonToken.FIELD_NAME) {
            containers
                    .get(openCount - 1)
                    .startMember(isMasked ? JsonStrings.decodeStringAt(text, tokenOffset) : parser.currentName());
        } else {
            containers.get(openCount - 1).startValue();
        }
        if (token.isStructStart()) {
            openContainer(token == JsonToken.START_ARRAY);
        }
    }

    private void openContainer(boolean isArray) {
        if (rootDepth + openCount >= maxDepth) {
            state = State.TOO_DEEP;
            return;
        }
        if (openCount == containers.size()) {
            containers.add(new OpenContainer());
        }
        containers.get(openCount).resetState(isArray);
        openCount++;
    }

    private void closeContainer() {
        var segments = containers.get(--openCount).finishSegments();
        if (openCount == 0) {
            rootSegments = segments;
        } else {
            containers.get(openCount - 1).valueSegments = segments;
        }
    }

    /** Returns the end of the last token before {@code endOffset}. */
    private int trimWhitespace(int endOffset) {
        int offset = endOffset;
        while (Byte.toUnsignedInt(text[offset - 1]) <= ' ') {
            offset--;
        }
        return offset;
    }

    /** Collects the segments of a container. A member's end is known only at the next token. */
    private final class OpenContainer {
        private boolean isArray;
        private boolean allowsRuns;
        private Map<String, Long> bitsByKey = Map.of();
        private @Nullable List<Segment> segments;
        private int runOffset;
        private int runMemberCount;
        private long runKeyBits;
        private int memberOffset;
        private @Nullable String memberName;
        private int valueOffset;
        private @Nullable List<Segment> valueSegments;

        void resetState(boolean isNewArray) {
            isArray = isNewArray;
            // Invariant: the text of a run, in brackets, is too short to be divided into runs again.
            allowsRuns = openCount > 0 || text.length > 3 * RUN_BYTES;
            bitsByKey = keys.getBitsByKey(rootDepth + openCount, isArray);
            segments = allowsRuns ? null : new ArrayList<>();
            memberOffset = tokenOffset + 1;
            runOffset = memberOffset;
            runMemberCount = 0;
            runKeyBits = 0;
            valueOffset = -1;
        }

        void startMember(@Nullable String name) {
            if (valueOffset >= 0) {
                finishMember(trimWhitespace(tokenOffset) - 1);
            }
            memberName = name;
        }

        void startValue() {
            if (isArray) {
                startMember(null);
            }
            valueOffset = tokenOffset;
            valueSegments = null;
        }

        /** Returns null for a small container. */
        @Nullable
        List<Segment> finishSegments() {
            if (valueOffset < 0) {
                return tokenOffset - memberOffset > RUN_BYTES ? new ArrayList<>() : segments;
            }
            finishMember(tokenOffset);
            if (segments != null) {
                finishRun();
            }
            return segments;
        }

        private void finishMember(int endOffset) {
            if (allowsRuns && endOffset - memberOffset < RUN_BYTES) {
                extendRun(endOffset);
                return;
            }
            finishRun();
            int valueEndOffset = trimWhitespace(endOffset);
            addSegment(new Segment.Member(
                    new Slice(text, memberOffset, valueOffset),
                    memberName,
                    new JsonValue(new Slice(text, valueOffset, valueEndOffset), valueSegments),
                    new Slice(text, valueEndOffset, endOffset)));
            memberOffset = endOffset + 1;
            runOffset = memberOffset;
        }

        private void extendRun(int endOffset) {
            if (!bitsByKey.isEmpty()) {
                String key = memberName != null
                        ? memberName
                        : SearchKeys.getElementKey(new Slice(text, valueOffset, trimWhitespace(endOffset)));
                runKeyBits |= bitsByKey.getOrDefault(key, 0L);
            }
            runMemberCount++;
            memberOffset = endOffset + 1;
            if (endOffset - runOffset >= RUN_BYTES) {
                finishRun();
            }
        }

        private void finishRun() {
            if (runMemberCount > 0) {
                addSegment(new Segment.Run(new Slice(text, runOffset, memberOffset - 1), runMemberCount, runKeyBits));
            }
            runOffset = memberOffset;
            runMemberCount = 0;
            runKeyBits = 0;
        }

        private void addSegment(Segment segment) {
            if (segments == null) {
                segments = new ArrayList<>();
            }
            segments.add(segment);
        }
    }
}

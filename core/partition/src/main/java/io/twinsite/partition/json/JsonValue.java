package io.twinsite.partition.json;

import static java.util.Objects.requireNonNull;

import io.twinsite.partition.json.Segment.Member;
import io.twinsite.partition.json.Segment.Run;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A mutable JSON value that keeps the original bytes of everything that no operation changes. */
final class JsonValue {
    static final int NOT_FOUND = -1;

    private static final Slice COMMA = Slice.ofText(",");

    /** The original text. Once a container has segments, they replace what is between its brackets. */
    private final Slice text;

    private @Nullable List<Segment> segments;
    private boolean hasRemovedMember;

    JsonValue(Slice text, @Nullable List<Segment> segments) {
        this.text = text;
        this.segments = segments;
    }

    static JsonValue ofText(String json) {
        return new JsonValue(Slice.ofText(json), null);
    }

    boolean isArray() {
        return text.getFirstByte() == '[';
    }

    boolean isObject() {
        return text.getFirstByte() == '{';
    }

    /** Returns the text of a scalar, or {@link SearchKeys#CONTAINER_KEY}. */
    String getElementKey() {
        return SearchKeys.getElementKey(text);
    }

    int countMembers() throws PathException {
        int memberCount = 0;
        for (Segment segment : getSegments()) {
            memberCount += segment.memberCount();
        }
        return memberCount;
    }

    /** Returns the index of the member that {@code component} selects in this value, which is at {@code depth}. */
    int findMember(JsonPath.Component component, SearchKeys keys, int depth) throws PathException {
        String name = component.name();
        if (name == null ? !isArray() : !isObject()) {
            throw PathException.ofMismatch(name == null ? "array" : "object");
        }
        if (name != null) {
            return findKey(name, keys, depth);
        }
        int memberCount = countMembers();
        int index = component.index() == JsonPath.LAST_INDEX ? memberCount - 1 : component.index();
        return index >= 0 && index < memberCount ? index : NOT_FOUND;
    }

    /** Returns the index of the first member with {@code key}, which {@code keys} held when the text was scanned. */
    int findKey(String key, SearchKeys keys, int depth) throws PathException {
        long keyBit = requireNonNull(keys.getBitsByKey(depth, isArray()).get(key));
        var parts = getSegments();
        int memberIndex = 0;
        for (int segmentIndex = 0; segmentIndex < parts.size(); segmentIndex++) {
            if (parts.get(segmentIndex) instanceof Run run && (run.keyBits() & keyBit) != 0) {
                splitRun(segmentIndex, run);
            }
            if (parts.get(segmentIndex) instanceof Member member
                    && key.equals(isArray() ? member.value().getElementKey() : member.name())) {
                return memberIndex;
            }
            memberIndex += parts.get(segmentIndex).memberCount();
        }
        return NOT_FOUND;
    }

    JsonValue getValue(int memberIndex) throws PathException {
        return ((Member) getSegments().get(isolateMember(memberIndex))).value();
    }

    void setValue(int memberIndex, JsonValue value) throws PathException {
        int segmentIndex = isolateMember(memberIndex);
        var member = (Member) getSegments().get(segmentIndex);
        getSegments().set(segmentIndex, new Member(member.prefix(), member.name(), value, member.suffix()));
    }

    void removeMember(int memberIndex) throws PathException {
        getSegments().remove(isolateMember(memberIndex));
        hasRemovedMember = true;
    }

    void addField(String name, JsonValue value) throws PathException {
        var prefix = new StringBuilder("\"");
        // Unlike Jackson's string encoder, this escapes an unpaired surrogate, which UTF-8 cannot encode.
        name.codePoints().forEach(codePoint -> {
            if (codePoint < ' ' || Character.getType(codePoint) == Character.SURROGATE) {
                prefix.append("\\u%04x".formatted(codePoint));
            } else {
                prefix.append(codePoint == '"' || codePoint == '\\' ? "\\" : "").appendCodePoint(codePoint);
            }
        });
        getSegments().add(new Member(Slice.ofText(prefix + "\":"), name, value, Slice.EMPTY));
    }

    /** Inserts the elements of {@code array} before the element at {@code memberIndex}, or at the end. */
    void insertElements(int memberIndex, JsonValue array) throws PathException {
        getSegments().addAll(isolateMember(memberIndex), array.getSegments());
    }

    byte[] toBytes() {
        return encodeBetween(Slice.EMPTY, Slice.EMPTY);
    }

    /** Returns the text of a root value, with the whitespace that surrounded it. */
    byte[] toDocumentBytes() {
        byte[] document = text.bytes();
        return encodeBetween(
                new Slice(document, 0, text.startOffset()), new Slice(document, text.endOffset(), document.length));
    }

    private byte[] encodeBetween(Slice prefix, Slice suffix) {
        var slices = new ArrayList<Slice>();
        slices.add(prefix);
        collectSlices(slices);
        slices.add(suffix);
        var buffer =
                ByteBuffer.allocate(slices.stream().mapToInt(Slice::getLength).sum());
        slices.forEach(slice -> buffer.put(slice.bytes(), slice.startOffset(), slice.getLength()));
        return buffer.array();
    }

    private void collectSlices(List<Slice> slices) {
        if (segments == null || (segments.isEmpty() && !hasRemovedMember)) {
            slices.add(text);
            return;
        }
        slices.add(new Slice(text.bytes(), text.startOffset(), text.startOffset() + 1));
        for (int index = 0; index < segments.size(); index++) {
            if (index > 0) {
                slices.add(COMMA);
            }
            switch (segments.get(index)) {
                case Run run -> slices.add(run.text());
                case Member member -> {
                    slices.add(member.prefix());
                    member.value().collectSlices(slices);
                    slices.add(member.suffix());
                }
            }
        }
        slices.add(new Slice(text.bytes(), text.endOffset() - 1, text.endOffset()));
    }

    /** Makes a member a segment of its own and returns that segment's index, or the segment count beyond the end. */
    private int isolateMember(int memberIndex) throws PathException {
        var parts = getSegments();
        int remainingCount = memberIndex;
        for (int segmentIndex = 0; segmentIndex < parts.size(); segmentIndex++) {
            Segment segment = parts.get(segmentIndex);
            if (remainingCount < segment.memberCount()) {
                if (segment instanceof Run run) {
                    splitRun(segmentIndex, run);
                }
                return segmentIndex + remainingCount;
            }
            remainingCount -= segment.memberCount();
        }
        return parts.size();
    }

    private void splitRun(int segmentIndex, Run run) throws PathException {
        getSegments().remove(segmentIndex);
        getSegments().addAll(segmentIndex, parseMembers(run.text()));
    }

    private List<Segment> getSegments() throws PathException {
        if (!isArray() && !isObject()) {
            throw PathException.ofMismatch("object or array");
        }
        if (segments == null) {
            segments = parseMembers(new Slice(text.bytes(), text.startOffset() + 1, text.endOffset() - 1));
        }
        return segments;
    }

    // The first pass has checked the depth.
    private List<Segment> parseMembers(Slice members) throws PathException {
        var scanner = new JsonScanner(members.encloseInBrackets(isArray()), new SearchKeys(), 0, Integer.MAX_VALUE);
        return requireNonNull(scanner.readDocument().segments);
    }
}

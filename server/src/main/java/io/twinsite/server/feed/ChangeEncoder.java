package io.twinsite.server.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Key;
import io.twinsite.model.Limits;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Change;
import io.twinsite.partition.api.ChangeCursor;
import io.twinsite.partition.api.ChangePage;
import io.twinsite.partition.api.ChangeRun;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.storage.changes.ChangeView;
import java.util.Arrays;
import java.util.Base64;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns stored changes into lines in the format of {@link io.twinsite.protocol.http.ChangeJson}. It allocates only for
 * keys that are not plain ASCII, and for the cursors around a scan.
 */
final class ChangeEncoder {
    private static final byte[] PARTITION = encodeText("{\"partition\":");
    private static final byte[] CURSOR = encodeText(",\"cursor\":\"");
    private static final byte[] COLLECTION = encodeText("\",\"collection\":\"");
    private static final byte[] KEY = encodeText("\",\"key\":");
    private static final byte[] PUT = encodeKind("\"put\"");
    private static final byte[] DELETE = encodeKind("\"delete\"");
    private static final byte[] EXPIRE = encodeKind("\"delete\",\"expired\":true");
    private static final byte[] IMPORT = encodeKind("\"import\"");
    private static final byte[] EAST = encodeSite(Site.EAST);
    private static final byte[] WEST = encodeSite(Site.WEST);
    private static final byte[] COALESCED = encodeText("\",\"coalesced\":true}\n");
    private static final byte[] NOT_COALESCED = encodeText("\",\"coalesced\":false}\n");
    private static final int MAX_DIGIT_COUNT = 20;

    /** A key's byte takes up to six when it is escaped, and less than two in base64. */
    private static final int MAX_LINE_BYTES = 8 * Limits.MAX_KEY_BYTES + CollectionName.MAX_TEXT_LENGTH + 512;

    private final Set<Change.Kind> kinds;
    private final Set<CollectionName> collections;
    private final ChangeView view = new ChangeView();
    private final StringBuilder cursorSuffix = new StringBuilder();
    private final byte[] digits = new byte[MAX_DIGIT_COUNT];

    /** The second half is scratch space. */
    private final byte[] line = new byte[2 * MAX_LINE_BYTES];

    private int lineBytes;

    /** {@code collections} is empty to select all. */
    ChangeEncoder(Set<Change.Kind> kinds, Set<CollectionName> collections) {
        this.collections = collections;
        this.kinds = kinds;
    }

    /** Writes the line with the cursor of a partition that starts at its end. */
    void writeStart(ByteBuf output, int partition, ChangeCursor cursor) {
        writeLineWithoutVersion(output, partition, cursor, null, "start");
    }

    /** The last line carries the page's cursor, so a client that read the whole page sees none of it again. */
    void writePage(ByteBuf output, int partition, ChangeCursor previousCursor, ChangePage page) {
        for (var lost : page.lostRecords()) {
            if (lost.key() != null && !isSelected(lost.key().getCollection())) {
                continue;
            }
            boolean isLastLine = page.runs().isEmpty() && page.lostRecords().size() == 1;
            ChangeCursor cursor = isLastLine ? page.nextCursor() : previousCursor;
            writeLineWithoutVersion(output, partition, cursor, lost.key(), "lost");
        }
        int lastLineIndex = -1;
        int prefixBytes = 0;
        for (ChangeRun run : page.runs()) {
            view.wrap(run.records());
            setCursorSuffix(run.start());
            for (int index = 0; view.readNext(); index++) {
                Change.Kind kind = run.getKind(index, view);
                if (!isSelected(kind)) {
                    continue;
                }
                if (run.start().scanEndSequence() == 0) {
                    startLine(partition, run.getSequence(index));
                } else {
                    startLine(partition, run.getCursor(index));
                }
                prefixBytes = lineBytes;
                appendChange(kind, run.isCoalesced(index, view));
                lastLineIndex = output.writerIndex();
                output.writeBytes(line, 0, lineBytes);
            }
        }
        if (lastLineIndex >= 0) {
            // Which line is the last is known only now, so it is written again.
            int suffixBytes = lineBytes - prefixBytes;
            System.arraycopy(line, prefixBytes, line, MAX_LINE_BYTES, suffixBytes);
            startLine(partition, page.nextCursor());
            output.writerIndex(lastLineIndex)
                    .writeBytes(line, 0, lineBytes)
                    .writeBytes(line, MAX_LINE_BYTES, suffixBytes);
        }
    }

    private void writeLineWithoutVersion(
            ByteBuf output, int partition, ChangeCursor cursor, @Nullable Key key, String kind) {
        startLine(partition, cursor);
        startKey(key == null ? CollectionName.DEFAULT : key.getCollection());
        if (key == null) {
            appendBytes(encodeText("null"));
        } else {
            appendKey(key.getBytes(), key.getBytes().length);
        }
        appendBytes(encodeText(",\"kind\":\"" + kind + "\"}\n"));
        output.writeBytes(line, 0, lineBytes);
    }

    private void setCursorSuffix(ChangeCursor cursor) {
        cursorSuffix.setLength(0);
        cursor.appendSuffixTo(cursorSuffix);
    }

    private void startLine(int partition, ChangeCursor cursor) {
        setCursorSuffix(cursor);
        startLine(partition, cursor.sequence());
    }

    private void startLine(int partition, long sequence) {
        lineBytes = 0;
        appendBytes(PARTITION);
        appendNumber(partition);
        appendBytes(CURSOR);
        appendNumber(partition);
        line[lineBytes++] = '.';
        appendNumber(sequence);
        appendAscii(cursorSuffix);
    }

    private boolean isSelected(Change.Kind kind) {
        return kinds.contains(kind)
                && isSelected(view.getCollection())
                && !view.getCollection().equals(CollectionManifest.SYSTEM_COLLECTION);
    }

    private boolean isSelected(CollectionName collection) {
        return collections.isEmpty() || collections.contains(collection);
    }

    /** A name is ASCII that needs no escaping. */
    private void startKey(CollectionName collection) {
        if (!collection.isDefault()) {
            appendBytes(COLLECTION);
            appendAscii(collection.getScope());
            line[lineBytes++] = '.';
            appendAscii(collection.getName());
        }
        appendBytes(KEY);
    }

    private void appendAscii(CharSequence text) {
        for (int index = 0; index < text.length(); index++) {
            line[lineBytes++] = (byte) text.charAt(index);
        }
    }

    private void appendChange(Change.Kind kind, boolean isCoalesced) {
        startKey(view.getCollection());
        appendKey(view.readKeyBytes(), view.getKeyLength());
        appendBytes(
                switch (kind) {
                    case PUT -> PUT;
                    case DELETE -> DELETE;
                    case IMPORT -> IMPORT;
                    case EXPIRE -> EXPIRE;
                });
        int digitCount = appendNumber(view.getTimestamp());
        appendBytes(view.getSite() == Site.EAST ? EAST : WEST);
        if (view.getCas() == view.getTimestamp()) {
            appendBytes(digits, MAX_DIGIT_COUNT - digitCount, digitCount);
        } else {
            appendNumber(view.getCas());
        }
        appendBytes(isCoalesced ? COALESCED : NOT_COALESCED);
    }

    private void appendKey(byte[] key, int length) {
        for (int index = 0; index < length; index++) {
            if (key[index] < ' ' || key[index] == '"' || key[index] == '\\') {
                appendEscapedKey(Arrays.copyOf(key, length));
                return;
            }
        }
        line[lineBytes++] = '"';
        appendBytes(key, 0, length);
        line[lineBytes++] = '"';
    }

    // A key may be invalid UTF-8, which only decoding replaces.
    private void appendEscapedKey(byte[] key) {
        String text = new String(key, UTF_8);
        appendBytes(ApiJson.toBytes(text));
        if (!Arrays.equals(encodeText(text), key)) {
            appendBytes(encodeText(",\"key_base64\":\"" + Base64.getEncoder().encodeToString(key) + '"'));
        }
    }

    /** Appends {@code value}, which is not negative, leaves it at the end of {@link #digits} and returns its length. */
    private int appendNumber(long value) {
        int offset = MAX_DIGIT_COUNT;
        long remainder = value;
        // Each division waits for the previous one, and a timestamp has 19 digits.
        for (; remainder >= 10_000; remainder /= 10_000) {
            int group = (int) (remainder % 10_000);
            digits[--offset] = (byte) ('0' + group % 10);
            digits[--offset] = (byte) ('0' + group / 10 % 10);
            digits[--offset] = (byte) ('0' + group / 100 % 10);
            digits[--offset] = (byte) ('0' + group / 1000);
        }
        do {
            digits[--offset] = (byte) ('0' + remainder % 10);
            remainder /= 10;
        } while (remainder != 0);
        appendBytes(digits, offset, MAX_DIGIT_COUNT - offset);
        return MAX_DIGIT_COUNT - offset;
    }

    private void appendBytes(byte[] bytes) {
        appendBytes(bytes, 0, bytes.length);
    }

    private void appendBytes(byte[] bytes, int offset, int length) {
        System.arraycopy(bytes, offset, line, lineBytes, length);
        lineBytes += length;
    }

    private static byte[] encodeKind(String json) {
        return encodeText(",\"kind\":" + json + ",\"version\":{\"timestamp\":\"");
    }

    private static byte[] encodeSite(Site site) {
        return encodeText("\",\"site\":\"" + site.getName() + "\"},\"cas\":\"");
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(UTF_8);
    }
}

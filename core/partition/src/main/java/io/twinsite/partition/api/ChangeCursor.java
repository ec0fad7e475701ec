package io.twinsite.partition.api;

import io.twinsite.model.MalformedDataException;
import io.twinsite.model.StreamOffer;
import java.util.HexFormat;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * A position in one partition's change feed, valid on every replica of the site.
 *
 * @param sequence every change up to this one was delivered
 * @param scanEndSequence during a document scan, the sequence at which the feed resumes afterwards; after the scan,
 *     the last change made during it, until that is delivered; otherwise 0
 * @param scanPosition during a document scan, the engine's cursor in hexadecimal; otherwise empty
 * @param streamId the partition's {@link io.twinsite.partition.feed.FeedId}. A recovery replaces it, and may issue sequences a second time
 */
public record ChangeCursor(long sequence, long scanEndSequence, String scanPosition, long streamId) {
    public static final ChangeCursor START = ofSequence(0);

    private static final Pattern SYNTAX =
            Pattern.compile("([0-9]{1,18})(?:-([0-9]{1,18})(?:-([0-9a-f]{8}))?)?(?:_([0-9a-f]{1,15}))?");

    public ChangeCursor(long sequence, long scanEndSequence, String scanPosition) {
        this(sequence, scanEndSequence, scanPosition, StreamOffer.INITIAL_STREAM_ID);
    }

    public static ChangeCursor ofSequence(long sequence) {
        return new ChangeCursor(sequence, 0, "");
    }

    /** Returns the cursor at {@code sequence} after a scan that ended when the feed was at {@code scanEndSequence}. */
    public static ChangeCursor ofSequenceAfterScan(long sequence, long scanEndSequence) {
        return new ChangeCursor(sequence, scanEndSequence > sequence ? scanEndSequence : 0, "");
    }

    /** Parses the result of {@link #toString}. */
    public static ChangeCursor parse(String text) {
        var matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new MalformedDataException("cursor is not a change feed cursor: cursor=" + text);
        }
        return new ChangeCursor(
                Long.parseLong(matcher.group(1)),
                matcher.group(2) == null ? 0 : Long.parseLong(matcher.group(2)),
                Objects.requireNonNullElse(matcher.group(3), ""),
                matcher.group(4) == null
                        ? StreamOffer.INITIAL_STREAM_ID
                        : HexFormat.fromHexDigitsToLong(matcher.group(4)));
    }

    public ChangeCursor withStreamId(long newStreamId) {
        return new ChangeCursor(sequence, scanEndSequence, scanPosition, newStreamId);
    }

    public boolean isScanning() {
        return !scanPosition.isEmpty();
    }

    /** Appends the result of {@link #toString} to {@code text}, and returns {@code text}. */
    public StringBuilder appendTo(StringBuilder text) {
        return appendSuffixTo(text.append(sequence));
    }

    /** Like {@link #appendTo}, for the part after the sequence. */
    public StringBuilder appendSuffixTo(StringBuilder text) {
        if (scanEndSequence != 0) {
            text.append('-').append(scanEndSequence);
        }
        if (isScanning()) {
            text.append('-').append(scanPosition);
        }
        return streamId == StreamOffer.INITIAL_STREAM_ID
                ? text
                : text.append('_').append(Long.toHexString(streamId));
    }

    @Override
    public String toString() {
        return appendTo(new StringBuilder()).toString();
    }
}

package io.twinsite.storage.wal;

import io.twinsite.storage.disk.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a segment's file.
 *
 * @param segmentId the ID by which a {@link SegmentKeeper} refers to the file, or {@link #NO_SEGMENT_ID}
 */
public record LogFile(int number, int segmentId) {
    static final int NO_SEGMENT_ID = 0;

    private static final Pattern NAME = Pattern.compile("([0-9]{10})(?:-([0-9]{6}))?\\.wal");

    static LogFile createUnshared(int number) {
        return new LogFile(number, NO_SEGMENT_ID);
    }

    /** Returns the files in the order of their numbers. */
    static List<LogFile> listFiles(Disk disk) throws IOException {
        return disk.listFiles().stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new LogFile(
                        Integer.parseInt(name.group(1)),
                        name.group(2) == null ? NO_SEGMENT_ID : Integer.parseInt(name.group(2))))
                .toList();
    }

    public String getName() {
        return isShared()
                ? String.format(Locale.ROOT, "%010d-%06d.wal", number, segmentId)
                : String.format(Locale.ROOT, "%010d.wal", number);
    }

    boolean isShared() {
        return segmentId != NO_SEGMENT_ID;
    }
}

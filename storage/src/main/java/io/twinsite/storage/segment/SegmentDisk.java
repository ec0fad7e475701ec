package io.twinsite.storage.segment;

import java.io.IOException;
import java.util.List;

/** The directory of the segment files. A creation or deletion is durable only after {@link #syncDirectory}. */
public interface SegmentDisk {
    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Opens the file {@code name} for writing, and creates it if it is absent. */
    SegmentFile openSegmentFile(String name) throws IOException;

    /** Maps the existing file {@code name}, whose size must not change until the mapping is closed. */
    SegmentMapping mapFile(String name) throws IOException;

    void deleteFile(String name) throws IOException;

    void syncDirectory() throws IOException;

    /** Returns the path of {@code name}, for error messages. */
    String describeFile(String name);
}

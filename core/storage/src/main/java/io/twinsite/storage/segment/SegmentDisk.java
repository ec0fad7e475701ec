package io.twinsite.storage.segment;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The directory of the segment files. A creation, renaming or deletion is durable only after {@link #syncDirectory}. */
public interface SegmentDisk {
    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Opens the file {@code name} for writing, and creates it if it is absent. */
    SegmentFile openSegmentFile(String name) throws IOException;

    /** Maps the existing file {@code name}, whose size must not change until the mapping is closed. */
    SegmentMapping mapFile(String name) throws IOException;

    /**
     * Reads from the device, not from the page cache, until {@code target} is full or the file ends. {@code position}
     * and the space in {@code target} are multiples of 4 KiB.
     */
    void readUncached(String name, long position, ByteBuffer target) throws IOException;

    void renameFile(String oldName, String newName) throws IOException;

    void deleteFile(String name) throws IOException;

    void syncDirectory() throws IOException;

    /** Returns the path of {@code name}, for error messages. */
    String describeFile(String name);
}

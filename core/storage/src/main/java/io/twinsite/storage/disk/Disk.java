package io.twinsite.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** One directory. A creation, rename or deletion is durable only after {@link #syncDirectory}. */
public interface Disk {
    /** The alignment of the position and length of every write. */
    int BLOCK_BYTES = 4096;

    /** The unit that a power loss either writes completely or leaves unchanged. */
    int SECTOR_BYTES = 512;

    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Opens the file {@code name}, and creates it if it is absent. */
    DiskFile openFile(String name) throws IOException;

    void renameFile(String oldName, String newName) throws IOException;

    void deleteFile(String name) throws IOException;

    void syncDirectory() throws IOException;

    /** Returns a zeroed buffer of whole blocks that {@link DiskFile#writeBlocks} accepts. */
    ByteBuffer allocateWriteBuffer();
}

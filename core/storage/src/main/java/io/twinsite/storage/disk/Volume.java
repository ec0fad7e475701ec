package io.twinsite.storage.disk;

/** The file system of a data directory, on which a node preallocates space for later use. */
public interface Volume {
    /** Returns the free space, without the preallocated space. */
    long getUsableBytes();

    long getPreallocatedBytes();

    /** Sets the size of the preallocated space. An increase stops early if the disk fills. */
    void resizePreallocation(long sizeBytes);
}

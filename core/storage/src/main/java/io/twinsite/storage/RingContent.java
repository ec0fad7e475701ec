package io.twinsite.storage;

/** A circular buffer that a shard's flushes save. An offset counts all bytes ever written. */
public interface RingContent {

    int getCapacityBytes();

    /** Returns the lowest offset that the buffer holds. */
    long getStartOffset();

    long getEndOffset();

    /** Returns the bytes from {@code fromOffset} to the end. */
    byte[] copyBytes(long fromOffset);

    /** Appends saved bytes. If {@code offset} is beyond the end, the earlier bytes are dropped. */
    void restoreBytes(long offset, byte[] bytes);
}

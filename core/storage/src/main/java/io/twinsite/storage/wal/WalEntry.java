package io.twinsite.storage.wal;

/** A log entry that was read back. The log does not interpret {@code type} or {@code payload}. */
public record WalEntry(long term, int type, byte[] payload) {}

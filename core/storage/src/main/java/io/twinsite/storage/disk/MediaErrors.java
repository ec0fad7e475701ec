package io.twinsite.storage.disk;

/** Recognizes a read that failed because the disk cannot deliver a sector. That is damage, like a wrong checksum. */
public final class MediaErrors {
    private MediaErrors() {}

    /** Returns whether {@code readFailure} reports EIO or EBADMSG. The JDK and RocksDB expose only their messages. */
    public static boolean isCauseOf(Exception readFailure) {
        String message = String.valueOf(readFailure.getMessage());
        return message.contains("Input/output error") || message.contains("Bad message");
    }

    /** Also recognizes EUCLEAN, with which a damaged inode fails to open. Other errors say nothing about the file. */
    public static boolean isFileDamage(Exception failure) {
        return isCauseOf(failure) || String.valueOf(failure.getMessage()).contains("Structure needs cleaning");
    }
}

package io.twinsite.storage.disk;

/** The kinds of background disk work, in descending priority. The log's commits and clients' reads precede them all. */
public enum DiskClass {
    /** The preallocation and deletion of the log's files. */
    LOG_FILES,
    /** Index, segment and feed files. Admission waits for them. */
    FLUSH,
    /** The files of received snapshots. */
    SNAPSHOT,
    /** RocksDB's flushes and compactions. */
    KEY_VALUE,
    /** The reads and copies that collect, sort or evacuate segments. */
    CLEANING,
    /** The engine's deletions, whose discards can block the disk. */
    DELETION,
    SCRUB
}

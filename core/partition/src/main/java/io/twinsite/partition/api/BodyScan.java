package io.twinsite.partition.api;

/** Parses the input of a large {@link Update.Patch}, or compresses a large {@link Update.Put}, ahead of the write, in steps that each occupy a shard briefly. */
public interface BodyScan {
    /** A patch whose body and values together are no larger needs no scan. */
    int STEP_BYTES = 64 << 10;

    /** Processes about {@link #STEP_BYTES}, and returns whether the scan is complete. */
    boolean runStep();

    /** Returns the write with this scan attached. The write ignores the scan if the document has changed since. */
    Request.Write getWrite();
}

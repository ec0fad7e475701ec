package io.twinsite.partition.api;

/** A write's response callback may implement this to learn that the write waits behind a lock. */
public interface QueueListener {
    /** Signals that the write is durably queued. It will not be refused any more, so the caller can drop its body. */
    void onQueued();
}

package io.twinsite.server.gateway;

/** Reports that a procedure had no effect because this node does not lead the partition. */
public final class NotLeaderException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    NotLeaderException() {
        super(
                "the last known leader no longer leads the partition, or it started empty and waits for the other site",
                null,
                false,
                false);
    }
}

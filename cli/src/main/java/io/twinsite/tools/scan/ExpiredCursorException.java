package io.twinsite.tools.scan;

import io.twinsite.tools.ToolException;

/** A scan's cursor is from another site or cluster, or precedes a recovery. */
public final class ExpiredCursorException extends ToolException {
    private static final long serialVersionUID = 1L;

    public ExpiredCursorException(int partition) {
        super("a recovery replaced the partition during its scan; run the command again: partition=" + partition);
    }
}

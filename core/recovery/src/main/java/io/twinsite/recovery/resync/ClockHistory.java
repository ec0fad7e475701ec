package io.twinsite.recovery.resync;

import io.twinsite.partition.proposal.LeaderState;
import io.twinsite.partition.state.HeaderField;

/**
 * Tells a side that went backward about the clock steps that it has forgotten.
 *
 * <p>{@link HeaderField#RETAINED_TIMESTAMP} is below every forgotten write only if the forgotten history never lowered
 * its hybrid clock. So each side streams the ID of each such return, and the other side echoes the latest one to a new
 * stream, ahead of any {@linkplain DisplacedVersions displaced version}.
 */
public final class ClockHistory {
    private static final long NO_RETURN = 0;

    private final LeaderState state;

    public ClockHistory(LeaderState state) {
        this.state = state;
    }

    /** Streams a return of the hybrid clock to {@code timestamp}. Call it within the entry that lowers the clock. */
    public void recordReturn(long timestamp) {
        state.setValue(
                HeaderField.CLOCK_RETURN_ID, Math.max(timestamp, state.getValue(HeaderField.CLOCK_RETURN_ID) + 1));
        sendReturnId(MergeControl.CLOCK_RETURN, HeaderField.CLOCK_RETURN_ID);
    }

    /** A migrated write is dated in the past, so it counts as a return. Call it before the write's mutation. */
    public void recordMigratedWrite() {
        recordReturn(state.getContext().getWallNanos());
    }

    /** Must precede this side's documents in a merge. */
    void sendHistory() {
        sendReturnId(MergeControl.CLOCK_RETURN, HeaderField.CLOCK_RETURN_ID);
        MergeControl.appendStep(
                state,
                MergeControl.FLOOR_LIMIT,
                state.getClock().getFloorLimit().getNanos());
    }

    void sendEcho() {
        sendReturnId(MergeControl.CLOCK_RETURN_ECHO, HeaderField.PEER_CLOCK_RETURN_ID);
    }

    /** Applies {@code control} if it is about clocks, and returns whether it is. */
    boolean handleControl(MergeControl control) {
        switch (control.step()) {
            case MergeControl.CLOCK_RETURN -> state.raiseValue(HeaderField.PEER_CLOCK_RETURN_ID, control.argument());
            case MergeControl.CLOCK_RETURN_ECHO -> handleEcho(control);
            case MergeControl.FLOOR_LIMIT -> {
                if (control.isCurrent(state)) {
                    state.getClock().getFloorLimit().recordTime(control.argument());
                }
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private void handleEcho(MergeControl echo) {
        if (echo.argument() != state.getValue(HeaderField.CLOCK_RETURN_ID)) {
            state.setValue(HeaderField.RETAINED_TIMESTAMP, 0);
        }
        // An echo to an earlier stream can arrive before this side has detected its loss, and the next must differ too.
        if (echo.isCurrent(state)) {
            state.raiseValue(HeaderField.CLOCK_RETURN_ID, echo.argument());
        }
    }

    private void sendReturnId(int step, HeaderField.Identifier field) {
        if (state.getValue(field) != NO_RETURN) {
            MergeControl.appendStep(state, step, state.getValue(field));
        }
    }
}

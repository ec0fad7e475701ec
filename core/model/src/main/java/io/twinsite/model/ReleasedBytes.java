package io.twinsite.model;

import java.util.Arrays;

/** Makes a use after release fail in tests and in the simulator, which run with assertions enabled. */
public final class ReleasedBytes {
    private static final boolean IS_ENABLED = ReleasedBytes.class.desiredAssertionStatus();
    private static final byte FILLER = (byte) 0xDD;

    private ReleasedBytes() {}

    /** Does nothing unless assertions are enabled. */
    public static void overwriteRange(byte[] buffer, int offset, int length) {
        if (IS_ENABLED) {
            Arrays.fill(buffer, offset, offset + length, FILLER);
        }
    }
}

package io.twinsite.fuzz;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import io.twinsite.model.MalformedDataException;
import java.util.function.UnaryOperator;

/** The property that the codec targets share. */
public final class Decoders {
    private Decoders() {}

    /**
     * Asserts that {@code input} is either refused as malformed, or decodes to a value that survives a round trip.
     *
     * @param transcoder decodes its argument and returns the encoding of the result
     */
    public static void assertRefusedOrStable(byte[] input, UnaryOperator<byte[]> transcoder) {
        byte[] canonical;
        try {
            canonical = transcoder.apply(input);
        } catch (MalformedDataException _) {
            return;
        }
        assertArrayEquals(canonical, transcoder.apply(canonical));
    }
}

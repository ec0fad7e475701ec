package io.twinsite.tools;

import java.util.stream.IntStream;

/** The part of a job that one of {@code count} processes or threads takes. */
public record Share(int index, int count) {
    public static final Share WHOLE = new Share(0, 1);

    public Share {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException(
                    "index must be in [0, count): index=%d, count=%d".formatted(index, count));
        }
    }

    /** Returns every {@code count}-th item among 0 to {@code itemCount - 1}. */
    public IntStream selectItems(int itemCount) {
        return IntStream.iterate(index, item -> item < itemCount, item -> item + count);
    }

    /** Returns whether {@link #selectItems} includes {@code item}. */
    public boolean hasItem(int item) {
        return item % count == index;
    }
}

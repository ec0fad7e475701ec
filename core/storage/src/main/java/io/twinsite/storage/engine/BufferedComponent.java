package io.twinsite.storage.engine;

import io.twinsite.storage.keyvalue.FrozenChanges;
import java.util.List;

/** A part of a partition that keeps its changes in memory until a flush. */
public interface BufferedComponent {
    /** Adds the changes since the previous call to {@code flush}. The previous flush has completed. */
    void freezeChanges(List<FrozenChanges> flush);

    /** Removes everything; the next flush removes it from disk. */
    void clear();
}

package io.twinsite.recovery.repair;

import io.twinsite.model.Key;
import java.util.function.Consumer;

/** Establishes that no other replica of either site holds an intact version of a document. */
@FunctionalInterface
public interface LossVerifier {
    /** Runs either {@code onConfirmed}, or {@code onRefused} with the reason. */
    void verifyLoss(Key key, Runnable onConfirmed, Consumer<String> onRefused);
}

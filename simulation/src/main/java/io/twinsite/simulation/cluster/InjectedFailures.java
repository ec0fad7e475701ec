package io.twinsite.simulation.cluster;

import io.twinsite.storage.StorageException;
import java.io.IOException;

/** Distinguishes the I/O errors that a simulated disk reports from the bugs that the engine wraps in the same type. */
final class InjectedFailures {
    private InjectedFailures() {}

    /** Returns whether the root cause of {@code failure} is an I/O error, or storage's own report of one. */
    static boolean isDiskError(StorageException failure) {
        Throwable rootCause = failure;
        while (rootCause.getCause() != null) {
            rootCause = rootCause.getCause();
        }
        return rootCause instanceof StorageException || rootCause.getClass() == IOException.class;
    }
}

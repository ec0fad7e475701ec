package io.twinsite.bench;

import io.twinsite.tools.Share;
import java.nio.file.Path;

/**
 * The resources of one benchmark process.
 *
 * @param share this client among the clients of the run; the first one also observes and verifies the servers
 */
public record ClientSettings(Share share, int threadCount, Path historyDirectory, boolean skipsVerification) {
    private static final int MAX_DEFAULT_THREAD_COUNT = 4;

    public static final ClientSettings DEFAULTS = new ClientSettings(
            Share.WHOLE,
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_DEFAULT_THREAD_COUNT),
            Path.of(System.getProperty("java.io.tmpdir")),
            /* skipsVerification= */ false);

    boolean isFirstClient() {
        return share.index() == 0;
    }
}

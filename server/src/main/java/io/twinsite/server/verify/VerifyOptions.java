package io.twinsite.server.verify;

import java.time.Duration;

/**
 * The settings of one verification.
 *
 * @param timeout the limit on each wait for replication or for a node
 * @param live whether to compare without waiting for replication to drain
 * @param keysPerSecond the limit on the scan rate, over all partitions
 */
record VerifyOptions(Duration timeout, boolean live, int keysPerSecond) {}

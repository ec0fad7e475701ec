package io.twinsite.bench.scenario;

import static java.util.Objects.requireNonNullElse;

import io.twinsite.bench.ClientSettings;
import io.twinsite.bench.workload.BodySize;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.bench.workload.Workload;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.ByteSize;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.tools.Share;
import io.twinsite.tools.importer.ImporterSettings;
import io.twinsite.tools.terminal.CommandLines;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench}. Rates and counts are totals over all clients; the getters return this client's part. */
public final class BenchOptions {
    static final int CUSTOMER_LOCKED_KEY_COUNT = 50_000;

    private static final int OWN_KEYS_PER_LOCKED_KEY = 100;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Writes per second per site (default: search for the highest within the service level).")
    @Nullable
    Long rate;

    @Option(
            names = "--concurrency",
            paramLabel = "N",
            description = "Measure saturation instead: keep N writes in flight per site.")
    @Nullable
    Integer concurrency;

    @Option(names = "--duration", paramLabel = "DURATION", description = "Measured time (default: 60s).")
    Duration duration = Duration.ofMinutes(1);

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            description = "Unmeasured load before it; --rate is reached halfway (default: 20s).")
    Duration warmup = Duration.ofSeconds(20);

    @Option(names = "--seed", paramLabel = "N", description = "Seed of the workload and the faults (default: random).")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(
            names = "--mix",
            paramLabel = "MIX",
            description =
                    "standard (default), upsert (no reads, locks or importers), import (no reads, locks or shared keys),"
                            + " read (import, with one read per write), contended or shared.")
    Mix mix = Mix.STANDARD;

    @Option(names = "--keys", paramLabel = "N", description = "Own keys per site (default: 100000).")
    int keyCount = 100_000;

    @Option(
            names = "--shared-keys",
            paramLabel = "N",
            description = "Keys that both sites write (default: a tenth of --keys).")
    @Nullable
    Integer sharedKeyCount;

    @Option(
            names = "--locked-keys",
            paramLabel = "N",
            description = "Documents that are kept locked (default: a hundredth of --keys, at most 50000).")
    @Nullable
    Integer lockedKeyCount;

    @Option(names = "--lock-duration", paramLabel = "DURATION", description = "Requested lock duration (default: 30s).")
    Duration lockDuration = Duration.ofMillis(Limits.MAX_LOCK_MILLIS);

    @Option(
            names = "--zipf",
            paramLabel = "EXPONENT",
            description = "Skew of the key distribution; 0 is uniform (default: 0.99).")
    double zipfExponent = KeySpace.STANDARD_ZIPF_EXPONENT;

    @Option(
            names = "--body-size",
            paramLabel = "SIZE",
            description = "Mean document size, 100B to 20MiB (default: 1000B; 200000B in large-documents).")
    @Nullable
    ByteSize bodySize;

    @Option(names = "--fixed-body-size", description = "Give every document the mean size.")
    boolean isBodySizeFixed;

    @Option(names = "--no-importers", description = "Run no importers.")
    boolean omitsImporters;

    @Option(
            names = "--import-delay",
            paramLabel = "DURATION",
            description = "The importers' --delay, within which the changes to a key share one import (default: 1s).")
    Duration importDelay = ImporterSettings.DEFAULT_DELAY;

    @Option(names = "--ignore-service-level", description = "Do not fail because of latency, lag or failed requests.")
    boolean ignoresServiceLevel;

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Size of a scenario relative to the customer's (default: 1).")
    double scale = 1;

    @Option(
            names = "--key-prefix",
            paramLabel = "TEXT",
            description = "Use keys that later runs can reuse (default: new keys).")
    @Nullable
    String keyPrefix;

    @Option(names = "--skip-preload", description = "Reuse the documents of an earlier run with the same --key-prefix.")
    boolean skipsPreload;

    @Option(
            names = "--skip-verify",
            description = "Check only the accessed keys; omit `verify`, which reads every replica.")
    boolean skipsVerification;

    @Option(
            names = "--client-count",
            paramLabel = "N",
            description = "The number of processes that share the run (default: 1).")
    int clientCount = 1;

    @Option(names = "--client-index", paramLabel = "I", description = "This process's index, from 0.")
    int clientIndex;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "When all clients start the warm-up, such as 2027-01-08T09:30:00Z.")
    @Nullable
    Instant startTime;

    @Option(
            names = "--near-site",
            paramLabel = "SITE",
            converter = CommandLines.SiteConverter.class,
            description = "Measure time only at this site, because the other is far from the client.")
    @Nullable
    String nearSite;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Generator threads (default: half the CPUs, at most 4).")
    int threadCount = ClientSettings.DEFAULTS.threadCount();

    // Off by default, because it adds latency. It saves packets where they are expensive; see journal/scaling.md.
    @Option(
            names = "--batch-interval",
            paramLabel = "DURATION",
            description = "Send each node's requests once per interval; the wait counts as latency (default: 0s).")
    Duration batchInterval = Duration.ZERO;

    @Option(
            names = "--history-directory",
            paramLabel = "DIR",
            description = "Holds 64 bytes per operation during the run (default: the temporary directory).")
    Path historyDirectory = ClientSettings.DEFAULTS.historyDirectory();

    @Option(
            names = "--fault",
            paramLabel = "KIND",
            description = "The fault of node-fault: ${COMPLETION-CANDIDATES} (default: kill).")
    NodeFault fault = NodeFault.KILL;

    @Option(names = "--fault-node", paramLabel = "NAME", description = "The node that has the fault (default: east-2).")
    NodeName faultNode = NodeName.parse("east-2");

    @Option(
            names = "--fault-at",
            paramLabel = "DURATION",
            description = "Start of the fault or the surge, from the end of the warm-up (default: 10s).")
    Duration faultStart = Duration.ofSeconds(10);

    @Option(names = "--fault-duration", paramLabel = "DURATION", description = "Its duration (default: 20s).")
    Duration faultDuration = Duration.ofSeconds(20);

    @Option(names = "--external-fault", description = "Only observe the fault, which another program injects.")
    boolean isFaultExternal;

    Duration getFaultEnd() {
        return faultStart.plus(faultDuration);
    }

    void validateFaultPeriod() {
        requirePositive("--fault-at (seconds)", faultStart.toSeconds());
        requirePositive("--fault-duration (seconds)", faultDuration.toSeconds());
        if (getFaultEnd().compareTo(duration) > 0) {
            throw new IllegalArgumentException("the fault must end within --duration: fault_end=%s, duration=%s"
                    .formatted(Durations.format(getFaultEnd()), Durations.format(duration)));
        }
        if (concurrency != null) {
            throw new IllegalArgumentException(
                    "the scenario takes --rate, not --concurrency: concurrency=" + concurrency);
        }
    }

    void validateOptions() {
        requirePositive("--rate", rate);
        requirePositive("--concurrency", concurrency);
        requirePositive("--duration (seconds)", duration.toSeconds());
        requirePositive("--keys", keyCount);
        requirePositive("--scale", scale);
        requirePositive("--threads", threadCount);
        requirePositive("--client-count", clientCount);
        requireNonNegative("--warmup", warmup);
        requireNonNegative("--batch-interval", batchInterval);
        if (rate != null && concurrency != null) {
            throw new IllegalArgumentException("--rate and --concurrency exclude each other");
        }
        if (skipsPreload && keyPrefix == null) {
            throw new IllegalArgumentException("--skip-preload needs the --key-prefix of the earlier run");
        }
        if (clientCount > 1 && rate == null && concurrency == null) {
            throw new IllegalArgumentException(
                    "--client-count needs --rate or --concurrency: client_count=" + clientCount);
        }
    }

    ClientSettings getClientSettings() {
        return new ClientSettings(
                new Share(clientIndex, clientCount), threadCount, historyDirectory, skipsVerification);
    }

    /** Returns the key space that the options describe. */
    KeySpace createStandardKeySpace() {
        int defaultLockedCount =
                mix.hasLocks() ? Math.min(CUSTOMER_LOCKED_KEY_COUNT, keyCount / OWN_KEYS_PER_LOCKED_KEY) : 0;
        return createScaledKeySpace(scaleCount(requireNonNullElse(lockedKeyCount, defaultLockedCount)));
    }

    KeySpace createScaledKeySpace(int lockedCount) {
        int sharedCount = requireNonNullElse(sharedKeyCount, KeySpace.computeSharedCount(keyCount));
        return createKeySpace(scaleCount(keyCount), scaleCount(sharedCount), lockedCount);
    }

    KeySpace createKeySpace(int ownCount, int sharedCount, int lockedCount) {
        return new KeySpace(
                requireNonNullElse(keyPrefix, KeySpace.generatePrefix()) + clientIndex + ":",
                Math.ceilDiv(ownCount, clientCount),
                Math.ceilDiv(sharedCount, clientCount),
                Math.ceilDiv(lockedCount, clientCount),
                zipfExponent);
    }

    long getBodyBytes(Scenario scenario) {
        return bodySize == null ? scenario.getDefaultBodyBytes() : bodySize.bytes();
    }

    Workload createWorkload(Scenario scenario) {
        return new Workload(
                seed + clientIndex,
                scenario.createKeySpace(this),
                new BodySize(getBodyBytes(scenario), !isBodySizeFixed),
                keyPrefix != null);
    }

    int scaleCount(long customerCount) {
        return (int) Math.ceil(customerCount * scale);
    }

    private static void requireNonNegative(String option, Duration value) {
        if (value.isNegative()) {
            throw new IllegalArgumentException(
                    "%s must not be negative: value=%s".formatted(option, Durations.format(value)));
        }
    }

    private static void requirePositive(String option, @Nullable Number value) {
        if (value != null && !(value.doubleValue() > 0)) {
            throw new IllegalArgumentException("%s must be positive: value=%s".formatted(option, value));
        }
    }
}

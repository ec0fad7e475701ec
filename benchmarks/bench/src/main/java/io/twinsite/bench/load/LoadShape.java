package io.twinsite.bench.load;

import static io.twinsite.model.Site.EAST;
import static io.twinsite.model.Site.WEST;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.twinsite.bench.report.ServiceLevel;
import io.twinsite.bench.workload.Mix;
import io.twinsite.model.Site;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes how fast and where a {@link Load} sends operations. */
public final class LoadShape {
    /** A closed loop has no schedule; this rate only sizes its blocks of shared keys. */
    private static final double NOMINAL_CLOSED_LOOP_RATE = 50_000;

    final double ratePerSite;
    final int concurrencyPerSite;
    Mix mix = Mix.STANDARD;
    Duration warmup = Duration.ZERO;
    private long rampNanos;
    Duration window = ServiceLevel.WINDOW;
    private Duration surgeStart = Duration.ZERO;
    private long surgeNanos;
    private double surgeFactor = 1;
    List<Site> sites = List.of(EAST, WEST);

    @Nullable
    Locking locking;

    @Nullable
    Site distantSite;

    boolean measuresLag = true;

    /** The time for which every scheduled write may stay unanswered before the generator skips some. */
    Duration minBacklog = Duration.ZERO;

    private LoadShape(double ratePerSite, int concurrencyPerSite) {
        this.ratePerSite = ratePerSite;
        this.concurrencyPerSite = concurrencyPerSite;
    }

    /** An open loop: writes are sent on schedule, whether or not earlier ones have been answered. */
    public static LoadShape ofRate(double writesPerSecondPerSite) {
        return new LoadShape(writesPerSecondPerSite, 0);
    }

    /** A closed loop: each answered write is followed by another. */
    public static LoadShape ofConcurrency(int writesInFlightPerSite) {
        return new LoadShape(NOMINAL_CLOSED_LOOP_RATE, writesInFlightPerSite);
    }

    public LoadShape setMix(Mix mix) {
        this.mix = mix;
        return this;
    }

    /** Sets the initial period that is checked but not measured. */
    public LoadShape setWarmup(Duration warmup) {
        this.warmup = warmup;
        return this;
    }

    /** Makes an open loop's rate rise linearly from zero during {@code rampDuration}, a part of the warm-up. */
    public LoadShape setRamp(Duration rampDuration) {
        this.rampNanos = rampDuration.toNanos();
        return this;
    }

    /** Sets the length of the report's windows. */
    public LoadShape setWindow(Duration window) {
        this.window = window;
        return this;
    }

    /** Multiplies an open loop's rate by {@code factor} for {@code duration}, from {@code start} after the warm-up. */
    public LoadShape setSurge(Duration start, Duration duration, double factor) {
        this.surgeStart = start;
        this.surgeNanos = duration.toNanos();
        this.surgeFactor = factor;
        return this;
    }

    public LoadShape setOnlySite(Site site) {
        this.sites = List.of(site);
        return this;
    }

    public LoadShape setLocking(Locking locking) {
        this.locking = locking;
        return this;
    }

    /** Declares that the client is close to one site only, so that only timings taken at that site count. */
    public LoadShape setNearSite(Site site) {
        this.distantSite = site.getPeer();
        return this;
    }

    /** Lets an open loop keep the writes of {@code duration} in flight, if they fit a third of the heap. */
    public LoadShape setMinBacklog(Duration duration) {
        this.minBacklog = duration;
        return this;
    }

    /** For a load that runs while the link is cut. */
    public LoadShape disableLagMeasurement() {
        this.measuresLag = false;
        return this;
    }

    /** Returns the time from the start of an open loop at which a site's write {@code writeIndex} is due. */
    long computeSendOffsetNanos(long writeIndex) {
        double fullRateNanos = writeIndex / ratePerSite * SECONDS.toNanos(1);
        double rampDelayNanos = rampNanos / 2.0;
        if (fullRateNanos < rampDelayNanos) {
            return (long) Math.sqrt(2 * fullRateNanos * rampNanos);
        }
        double steadyOffsetNanos = fullRateNanos + rampDelayNanos;
        double compressedNanos =
                Math.clamp(steadyOffsetNanos - warmup.toNanos() - surgeStart.toNanos(), 0, surgeNanos * surgeFactor);
        return (long) (steadyOffsetNanos - compressedNanos + compressedNanos / surgeFactor);
    }

    boolean isClosedLoop() {
        return concurrencyPerSite > 0;
    }
}

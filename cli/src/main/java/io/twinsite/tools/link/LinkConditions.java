package io.twinsite.tools.link;

import io.twinsite.protocol.config.Bandwidth;
import io.twinsite.protocol.config.Durations;
import io.twinsite.protocol.config.Sites;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The state of the emulated link.
 *
 * @param delayNanos one-way delay
 * @param bandwidth cap of each direction
 * @param cutFrom the sites whose outgoing data is stalled
 */
public record LinkConditions(long delayNanos, Bandwidth bandwidth, List<String> cutFrom) {
    private static final Duration MAX_DELAY = Duration.ofMinutes(1);

    public LinkConditions {
        if (delayNanos < 0 || delayNanos > MAX_DELAY.toNanos()) {
            throw new IllegalArgumentException("link delay must be in [0s, %s]: delay=%s"
                    .formatted(Durations.format(MAX_DELAY), Durations.format(Duration.ofNanos(delayNanos))));
        }
        cutFrom = cutFrom.stream().map(Sites::validateName).distinct().sorted().toList();
    }

    public LinkConditions withDelay(Duration delay) {
        return new LinkConditions(delay.toNanos(), bandwidth, cutFrom);
    }

    public LinkConditions withBandwidth(Bandwidth newBandwidth) {
        return new LinkConditions(delayNanos, newBandwidth, cutFrom);
    }

    LinkConditions withCutsFrom(List<String> sites) {
        return new LinkConditions(
                delayNanos,
                bandwidth,
                Stream.concat(cutFrom.stream(), sites.stream()).toList());
    }

    LinkConditions withoutCuts() {
        return new LinkConditions(delayNanos, bandwidth, List.of());
    }

    @Override
    public String toString() {
        String state = switch (cutFrom.size()) {
            case 0 -> "connected";
            case 1 -> "cut from %s to %s".formatted(cutFrom.getFirst(), Sites.getPeer(cutFrom.getFirst()));
            default -> "cut in both directions";
        };
        return "%s, %s and %s each way".formatted(state, Durations.format(Duration.ofNanos(delayNanos)), bandwidth);
    }
}

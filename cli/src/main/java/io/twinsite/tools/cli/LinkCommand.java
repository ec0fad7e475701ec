package io.twinsite.tools.cli;

import io.twinsite.protocol.config.Bandwidth;
import io.twinsite.tools.link.LinkConditions;
import io.twinsite.tools.link.LinkControl;
import io.twinsite.tools.terminal.CommandLines.SiteConverter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "link", description = "Cut, heal or slow the link of a cluster started by `up`.")
final class LinkCommand {
    @Mixin
    private final ClusterOptions clusterOptions = new ClusterOptions();

    @Command(name = "cut", description = "Stall the link silently; connections stay open.")
    void cutLink(
            @Option(
                            names = "--from",
                            paramLabel = "SITE",
                            converter = SiteConverter.class,
                            description = "Stall only the data that this site sends.")
                    @Nullable
                    String site,
            @Mixin OutputOptions output) {
        printConditions(site == null ? getLink().cutLink() : getLink().cutLinkFrom(site), output);
    }

    @Command(name = "heal", description = "End every cut.")
    void healLink(@Mixin OutputOptions output) {
        printConditions(getLink().healLink(), output);
    }

    @Command(name = "set", description = "Change the delay or the bandwidth until the next `up`.")
    void setConditions(
            @Option(names = "--delay", paramLabel = "DURATION", description = "One-way delay, such as 40ms.") @Nullable
                    Duration delay,
            @Option(names = "--bandwidth", paramLabel = "RATE", description = "Cap per direction, such as 100Mbit.")
                    @Nullable
                    Bandwidth bandwidth,
            @Mixin OutputOptions output) {
        LinkControl link = getLink();
        if (delay != null) {
            link.setDelay(delay);
        }
        printConditions(bandwidth == null ? link.getConditions() : link.setBandwidth(bandwidth), output);
    }

    @Command(name = "show", description = "Show the delay, the bandwidth and the cuts.")
    void showConditions(@Mixin OutputOptions output) {
        printConditions(getLink().getConditions(), output);
    }

    private LinkControl getLink() {
        return clusterOptions.openLocalCluster().getLink();
    }

    private static void printConditions(LinkConditions conditions, OutputOptions output) {
        output.printResult(conditions, "Link: " + conditions + ".");
    }
}

package io.twinsite.tools.cli;

import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Validation;
import io.twinsite.tools.scan.SitePages;
import io.twinsite.tools.scan.SiteScanner;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of the commands that scan every partition of a site. */
final class ScanOptions {
    private static final int MAX_PARALLELISM = 1024;
    private static final int HTTP_BUFFER_BYTES = 256 << 10;

    @Option(names = "--parallelism", paramLabel = "N", description = "Partitions to process at once (default: 16).")
    private int parallelism = 16;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long to retry an unavailable partition (default: 60s).")
    private Duration retryTimeout = Duration.ofSeconds(60);

    @Mixin
    private final ShareOptions share = new ShareOptions();

    SitePages connectToSite(ClusterFile cluster, String site) {
        Validation.requireInRange("--parallelism", parallelism, 1, MAX_PARALLELISM);
        // With the JDK's default of 16 KiB, handing over the buffers is much of the cost of a page.
        System.setProperty("jdk.httpclient.bufsize", Integer.toString(HTTP_BUFFER_BYTES));
        return new SitePages(cluster, site, retryTimeout);
    }

    SiteScanner createScanner(SitePages pages) {
        return new SiteScanner(pages, parallelism, share.parseShare());
    }
}

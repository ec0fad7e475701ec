package io.twinsite.tools.cli;

import io.twinsite.tools.api.ApiRequest;
import picocli.CommandLine.Option;

/** The {@code --ignore-other-site} mixin of the restores. */
final class OtherSiteOptions {
    @Option(
            names = "--ignore-other-site",
            description =
                    "Restore without checking the other site. Its writes that have not arrived then lose to the restore.")
    private boolean isIgnored;

    boolean isIgnored() {
        return isIgnored;
    }

    ApiRequest addParameter(ApiRequest request) {
        return isIgnored ? request.setParameter("ignore_other_site", true) : request;
    }
}

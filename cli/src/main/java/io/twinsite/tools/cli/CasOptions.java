package io.twinsite.tools.cli;

import io.twinsite.tools.api.ApiRequest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --cas} mixin of conditional writes. */
final class CasOptions {
    @Option(names = "--cas", paramLabel = "CAS", description = "Write only if the document has this CAS.")
    private @Nullable Long cas;

    ApiRequest addCondition(ApiRequest request) {
        return cas == null ? request : request.setHeader("If-Match", "\"" + cas + "\"");
    }
}

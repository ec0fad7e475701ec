package io.twinsite.tools.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Supplies help and usage errors only: {@code bin/twinsite} starts a well-formed {@code server} command directly. */
@Command(name = "server", description = "Run one node in the foreground.")
final class ServerCommand implements Runnable {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node.json that `init` wrote.")
    private @Nullable Path configFile;

    @Override
    public void run() {
        throw new IllegalArgumentException(
                "`server` takes no other option; run: twinsite server --config " + configFile);
    }
}

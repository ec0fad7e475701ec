package io.twinsite.tools.local;

import io.twinsite.files.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A local cluster on free ports in a temporary directory.
 *
 * <p>Its processes and files are removed on {@link #close}, or else by a watchdog process when this JVM exits, even on
 * SIGKILL.
 */
public final class TemporaryCluster implements AutoCloseable {
    private final PortRange ports;
    private final LocalCluster cluster;
    private final Process watchdog;

    /** Takes options written as on the command line. */
    public TemporaryCluster(List<String> options) {
        this(LocalClusterOptions.parse(options.toArray(String[]::new)));
    }

    /** Configures the cluster without starting it. */
    public TemporaryCluster(LocalClusterOptions options) {
        ports = PortRange.reserve();
        options.setBasePortIfAbsent(ports.getBasePort());
        try {
            Path directory = Files.createTempDirectory("twinsite-");
            watchdog = JavaCommands.createDeferredCommand(TemporaryCluster.class, directory.toString())
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start();
            cluster = LocalCluster.configure(directory, options);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The watchdog's entry point; its only argument is the cluster's directory. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        if (LocalCluster.exists(directory)) {
            removeCluster(directory);
        } else {
            Files.delete(directory);
        }
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    @Override
    public void close() {
        try (ports) {
            removeCluster(cluster.getDirectory());
            watchdog.destroyForcibly();
        }
    }

    private static void removeCluster(Path directory) {
        LocalCluster.open(directory).kill();
        Directories.deleteRecursively(directory);
    }
}

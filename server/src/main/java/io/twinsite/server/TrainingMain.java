package io.twinsite.server;

import io.twinsite.protocol.config.NodeConfig;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Runs the nodes of all given configuration files in one JVM, whose profile {@code bin/build-aot-cache} records. */
public final class TrainingMain {
    private TrainingMain() {}

    public static void main(String[] configFiles) {
        var _ = ProcessHandle.current()
                .parent()
                .orElseThrow()
                .onExit()
                .thenRun(() -> Runtime.getRuntime().halt(ServerMain.EXIT_FAILURE));
        try {
            for (String configFile : configFiles) {
                new NodeServer(NodeConfig.read(Path.of(configFile))).startNode(Path.of(configFile));
            }
        } catch (RuntimeException e) {
            LoggerFactory.getLogger(TrainingMain.class).error("cannot start", e);
            System.exit(ServerMain.EXIT_FAILURE);
        }
    }
}

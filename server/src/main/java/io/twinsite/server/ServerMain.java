package io.twinsite.server;

import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.storage.StorageException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The entry point of {@code twinsite server --config FILE}. */
public final class ServerMain {
    static final int EXIT_FAILURE = 1;

    private static final int EXIT_USAGE = 2;
    private static final Logger LOG = LoggerFactory.getLogger(ServerMain.class);

    private ServerMain() {}

    public static void main(String[] arguments) {
        if (arguments.length != 2 || !arguments[0].equals("--config")) {
            System.err.println("Usage: twinsite server --config FILE");
            System.exit(EXIT_USAGE);
        }
        try {
            var config = NodeConfig.read(Path.of(arguments[1]));
            new NodeServer(config).startNode(Path.of(arguments[1]));
            LOG.info(
                    "{} started: kv_address={}, http_address={}",
                    config.name(),
                    config.getSelf().getKvAddress(),
                    config.getSelf().getHttpAddress());
        } catch (ConfigException | StorageException | IllegalArgumentException e) {
            LOG.error("cannot start: {}", e.getMessage());
            System.exit(EXIT_FAILURE);
        } catch (RuntimeException | Error e) {
            LOG.error("cannot start", e);
            System.exit(EXIT_FAILURE);
        }
    }
}

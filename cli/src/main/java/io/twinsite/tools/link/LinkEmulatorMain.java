package io.twinsite.tools.link;

import io.twinsite.protocol.config.ConfigFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** The link emulator's process. Its only argument is the path of a {@link LinkConfig} file. */
public final class LinkEmulatorMain {
    private LinkEmulatorMain() {}

    public static void main(String[] arguments) {
        try {
            var config = ConfigFiles.read(Path.of(arguments[0]), LinkConfig.class);
            var emulator = new LinkEmulator(config.conditions());
            config.routes().forEach(emulator::bindRoute);
            LinkControlServer.start(config.controlAddress(), config.credentialsFile(), emulator);
        } catch (IOException | RuntimeException e) {
            LoggerFactory.getLogger(LinkEmulatorMain.class).error("cannot start the link emulator", e);
            System.exit(1);
        }
    }
}

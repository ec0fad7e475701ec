package io.twinsite.server.task;

import io.twinsite.protocol.config.ConfigException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads settings again. An unreadable or invalid file leaves them as they are, and each new error is logged once. */
public final class ConfigReload implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigReload.class);

    private final String settingName;
    private final Runnable reader;
    private @Nullable String lastError;

    public ConfigReload(String settingName, Runnable reader) {
        this.settingName = settingName;
        this.reader = reader;
    }

    @Override
    public void run() {
        try {
            reader.run();
            lastError = null;
        } catch (ConfigException exception) {
            if (!Objects.equals(exception.getMessage(), lastError)) {
                LOG.warn("keeping the previous {}: {}", settingName, exception.getMessage());
            }
            lastError = exception.getMessage();
        }
    }
}

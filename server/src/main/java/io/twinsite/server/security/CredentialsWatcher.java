package io.twinsite.server.security;

import io.twinsite.protocol.config.ConfigException;
import io.twinsite.protocol.config.Credentials;
import io.twinsite.server.task.PeriodicTask;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies changes of the users in the credentials file. An unreadable or invalid file leaves the users as they are. */
public final class CredentialsWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialsWatcher.class);
    private static final long POLL_INTERVAL_SECONDS = 1;

    private final Path file;
    private final Authenticator authenticator;
    private @Nullable String lastError;

    public CredentialsWatcher(Path file, Authenticator authenticator) {
        this.file = file;
        this.authenticator = authenticator;
    }

    public void startPolling() {
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("credentials").daemon().factory())
                .scheduleWithFixedDelay(
                        new PeriodicTask(this::reloadUsers),
                        POLL_INTERVAL_SECONDS,
                        POLL_INTERVAL_SECONDS,
                        TimeUnit.SECONDS);
    }

    void reloadUsers() {
        try {
            if (authenticator.replaceUsers(Credentials.read(file).users())) {
                LOG.info("reloaded the users: file={}", file);
            }
            lastError = null;
        } catch (ConfigException exception) {
            if (!Objects.equals(exception.getMessage(), lastError)) {
                LOG.warn("keeping the previous users: {}", exception.getMessage());
            }
            lastError = exception.getMessage();
        }
    }
}

package io.twinsite.server.security;

import io.twinsite.protocol.config.Credentials;
import io.twinsite.server.task.ConfigReload;
import io.twinsite.server.task.PeriodicTask;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies changes of the users in the credentials file. An unreadable or invalid file leaves the users as they are. */
public final class CredentialsWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialsWatcher.class);
    private static final long POLL_INTERVAL_SECONDS = 1;

    private final ConfigReload reload;

    public CredentialsWatcher(Path file, Authenticator authenticator) {
        reload = new ConfigReload("users", () -> {
            if (authenticator.replaceUsers(Credentials.read(file).users())) {
                LOG.info("reloaded the users: file={}", file);
            }
        });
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
        reload.run();
    }
}

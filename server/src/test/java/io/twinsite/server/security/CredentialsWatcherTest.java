package io.twinsite.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.config.ConfigFiles;
import io.twinsite.protocol.config.Credentials;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsWatcherTest {
    @Test
    void keepsPasswordUntilFileIsValidAndThenRevokesIt(@TempDir Path directory) {
        Path file = directory.resolve("credentials.json");
        Credentials credentials = Credentials.generate().withPassword("admin", "old-password");
        String newText = ConfigFiles.format(credentials.withPassword("admin", "new-password"));
        var authenticator = new Authenticator(credentials);
        var watcher = new CredentialsWatcher(file, authenticator);

        watcher.reloadUsers();
        for (int length : new int[] {0, newText.length() / 2}) {
            ConfigFiles.writeText(file, newText.substring(0, length));
            watcher.reloadUsers();
        }
        assertThat(authenticator.authenticatePassword("admin", "old-password")).isPresent();

        ConfigFiles.writeText(file, newText);
        watcher.reloadUsers();
        assertThat(authenticator.authenticatePassword("admin", "old-password")).isEmpty();
        assertThat(authenticator.authenticatePassword("admin", "new-password")).isPresent();
    }
}

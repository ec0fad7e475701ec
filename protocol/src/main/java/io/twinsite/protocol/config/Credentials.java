package io.twinsite.protocol.config;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * The credentials file, identical on all nodes of both sites.
 *
 * @param peerSecret shared secret that authenticates node-to-node connections
 */
public record Credentials(List<User> users, String peerSecret) {
    private static final int GENERATED_SECRET_BYTES = 20;
    private static final int MIN_SECRET_LENGTH = 8;
    private static final int MAX_SECRET_LENGTH = 1024;

    public record User(String username, String password, Role role) {
        public User {
            if (!username.matches("[\\w.@-]{1,128}")) {
                throw new IllegalArgumentException(
                        "username must be 1 to 128 letters, digits or _.@-: username=" + username);
            }
            Validation.requireInRange("password_length", password.length(), MIN_SECRET_LENGTH, MAX_SECRET_LENGTH);
        }

        @Override
        public String toString() {
            return "User[username=%s, role=%s]".formatted(username, role.getName());
        }
    }

    public Credentials {
        users = List.copyOf(users);
        if (users.stream().map(User::username).distinct().count() != users.size()) {
            throw new IllegalArgumentException("users must have distinct usernames: users=" + users);
        }
        Validation.requireInRange("peer_secret_length", peerSecret.length(), MIN_SECRET_LENGTH, MAX_SECRET_LENGTH);
    }

    public static Credentials read(Path file) {
        return ConfigFiles.read(file, Credentials.class);
    }

    /** Generates a peer secret and one user per role, named after the role. */
    public static Credentials generate() {
        List<User> users = Arrays.stream(Role.values())
                .map(role -> new User(role.getName(), generateSecret(), role))
                .toList();
        return new Credentials(users, generateSecret());
    }

    public static String generateSecret() {
        byte[] bytes = new byte[GENERATED_SECRET_BYTES];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    public Credentials withPassword(String username, String password) {
        List<String> usernames = users.stream().map(User::username).toList();
        if (!usernames.contains(username)) {
            throw new IllegalArgumentException(
                    "no such user: username=%s, usernames=%s".formatted(username, usernames));
        }
        return new Credentials(
                users.stream()
                        .map(user ->
                                user.username().equals(username) ? new User(username, password, user.role()) : user)
                        .toList(),
                peerSecret);
    }

    /** Returns the first user that has {@code role}. */
    public User getUser(Role role) {
        return users.stream()
                .filter(user -> user.role() == role)
                .findFirst()
                .orElseThrow(() -> new ConfigException("credentials have no user with role=" + role.getName()));
    }

    @Override
    public String toString() {
        return "Credentials[users=" + users + "]";
    }
}

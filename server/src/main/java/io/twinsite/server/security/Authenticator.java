package io.twinsite.server.security;

import io.twinsite.protocol.config.Credentials;
import io.twinsite.protocol.kv.ScramKeys;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Checks users' passwords. Thread-safe.
 *
 * <p>An unknown username takes the same steps as a wrong password. All keys are derived in advance, so that a check
 * costs microseconds and may run on an event loop.
 */
public final class Authenticator {
    static final int SCRAM_ITERATION_COUNT = 4096;

    private static final int SALT_BYTES = 16;
    private static final int SECRET_BYTES = 32;

    /** What is known about a username; {@code principal} is null if there is no such user. */
    record Account(@Nullable Principal principal, byte[] passwordDigest, ScramKeys scramKeys) {}

    private final byte[] saltSecret = generateSecret();
    private final byte[] digestSecret = generateSecret();
    private final Account unknownAccount;
    private final List<Runnable> userListeners = new CopyOnWriteArrayList<>();
    private volatile Map<String, Account> accountsByUsername = Map.of();
    private List<Credentials.User> users = List.of();

    public Authenticator(Credentials credentials) {
        unknownAccount = createAccount(null, "", Credentials.generateSecret());
        replaceUsers(credentials.users());
    }

    /** Applies {@code newUsers} to later checks, and returns whether they differ from the current ones. */
    public synchronized boolean replaceUsers(List<Credentials.User> newUsers) {
        if (newUsers.equals(users)) {
            return false;
        }
        var accounts = new HashMap<String, Account>();
        for (Credentials.User user : newUsers) {
            var principal = new Principal(user.username(), user.role());
            accounts.put(
                    user.username(),
                    users.contains(user)
                            ? getAccount(user.username())
                            : createAccount(principal, user.username(), user.password()));
        }
        users = newUsers;
        accountsByUsername = accounts;
        userListeners.forEach(Runnable::run);
        return true;
    }

    void addUserListener(Runnable listener) {
        userListeners.add(listener);
    }

    /** Returns whether the password and the role with which {@code principal} was authenticated still apply. */
    @SuppressWarnings("ReferenceEquality") // Each version of an account has its own instance.
    public boolean isCurrent(Principal principal) {
        return getAccount(principal.name()).principal() == principal;
    }

    public boolean hasUser(String username) {
        return accountsByUsername.containsKey(username);
    }

    public Optional<Principal> authenticatePassword(String username, String password) {
        Account account = getAccount(username);
        boolean valid = MessageDigest.isEqual(account.passwordDigest(), ScramKeys.computeHmac(digestSecret, password));
        return valid ? Optional.ofNullable(account.principal()) : Optional.empty();
    }

    Account getAccount(String username) {
        return accountsByUsername.getOrDefault(username, unknownAccount);
    }

    byte[] computeSalt(String username) {
        return Arrays.copyOf(ScramKeys.computeHmac(saltSecret, username), SALT_BYTES);
    }

    private Account createAccount(@Nullable Principal principal, String username, String password) {
        return new Account(
                principal,
                ScramKeys.computeHmac(digestSecret, password),
                new ScramKeys(password, computeSalt(username), SCRAM_ITERATION_COUNT));
    }

    private static byte[] generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return secret;
    }
}

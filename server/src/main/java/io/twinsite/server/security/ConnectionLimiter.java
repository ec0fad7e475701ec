package io.twinsite.server.security;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import io.twinsite.scheduler.MemoryBudget;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds one port's connections, and the memory that they hold outside of bodies. At either limit, the oldest anonymous
 * connection is closed, so clients without credentials cannot keep out those that have them. Thread-safe.
 */
public final class ConnectionLimiter {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimiter.class);
    private static final int PRIVATE_BYTES = 4 << 10;
    private static final long POOL_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 16 << 20, 128 << 20);

    /** Storage and peers keep these descriptors, and whatever the ports' shares leave of the others. */
    private static final int RESERVED_DESCRIPTOR_COUNT = 768;

    private static final int MIN_CONNECTION_COUNT = 16;

    private final Authenticator authenticator;
    private final IntSupplier connectionLimit;
    private final Set<Permit> permits = new LinkedHashSet<>();
    private final SequencedSet<Permit> anonymousPermits = new LinkedHashSet<>();
    private final SequencedSet<Permit> anonymousPoolUsers = new LinkedHashSet<>();
    private long usedPoolBytes;
    private long overflowCount;

    public ConnectionLimiter(Authenticator authenticator, IntSupplier connectionLimit) {
        this.authenticator = authenticator;
        this.connectionLimit = connectionLimit;
        authenticator.addUserListener(this::notifyRevokedConnections);
    }

    /** Returns {@code maxConnectionCount}, or {@code descriptorShare} of the process's spare descriptors if that is less. */
    public static int computeConnectionLimit(int maxConnectionCount, double descriptorShare) {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        double spareCount = (system.getMaxFileDescriptorCount() - RESERVED_DESCRIPTOR_COUNT) * descriptorShare;
        return (int) Math.min(maxConnectionCount, Math.max(MIN_CONNECTION_COUNT, spareCount));
    }

    /** Makes the pool the child {@code name} of {@code parent}. */
    public void registerPool(MemoryBudget parent, String name) {
        parent.addSharedChild(name, POOL_BYTES, this::getUsedPoolBytes);
    }

    private synchronized long getUsedPoolBytes() {
        return usedPoolBytes;
    }

    /** Returns null, and closes {@code channel}, if authenticated connections fill the limit. */
    public synchronized @Nullable Permit admitConnection(Channel channel) {
        int limit = connectionLimit.getAsInt();
        if (permits.size() >= limit) {
            // Logging only at powers of two keeps reconnecting clients from filling the log.
            if (Long.bitCount(++overflowCount) == 1) {
                LOG.warn(
                        "too many connections: address={}, limit={}, overflow_count={}, client={}",
                        channel.localAddress(),
                        limit,
                        overflowCount,
                        channel.remoteAddress());
            }
            if (anonymousPermits.isEmpty()) {
                var _ = channel.close();
                return null;
            }
            anonymousPermits.getFirst().evictConnection();
        }
        var permit = new Permit(channel);
        permits.add(permit);
        anonymousPermits.add(permit);
        channel.closeFuture().addListener(_ -> permit.releasePermit());
        return permit;
    }

    private synchronized void notifyRevokedConnections() {
        List.copyOf(permits).forEach(Permit::notifyIfRevoked);
    }

    /** The user event of a connection whose user was removed, or has a new password or role. */
    public record Revocation() {}

    /** One connection's share. */
    public final class Permit {
        private final Channel channel;
        private volatile @Nullable Principal principal;
        private volatile long poolBytes;

        private Permit(Channel channel) {
            this.channel = channel;
        }

        /** Exempts the connection from eviction, and subscribes it to the {@link Revocation} of {@code newPrincipal}. */
        @SuppressWarnings("ReferenceEquality") // Equal principals may stand for different passwords.
        public void setPrincipal(Principal newPrincipal) {
            if (newPrincipal != principal) {
                synchronized (ConnectionLimiter.this) {
                    principal = newPrincipal;
                    anonymousPermits.remove(this);
                    anonymousPoolUsers.remove(this);
                    notifyIfRevoked();
                }
            }
        }

        /** Records the connection's usage. Returns false if it has grown beyond the pool; the caller then closes the connection. */
        public boolean trySetUsedBytes(long usedBytes) {
            long newPoolBytes = Math.max(0, usedBytes - PRIVATE_BYTES);
            if (newPoolBytes == poolBytes) {
                return true;
            }
            synchronized (ConnectionLimiter.this) {
                if (!permits.contains(this)) {
                    return false;
                }
                long addedBytes = newPoolBytes - poolBytes;
                usedPoolBytes += addedBytes;
                poolBytes = newPoolBytes;
                if (newPoolBytes > 0 && principal == null) {
                    anonymousPoolUsers.add(this);
                } else {
                    anonymousPoolUsers.remove(this);
                }
                while (usedPoolBytes > POOL_BYTES && !anonymousPoolUsers.isEmpty()) {
                    anonymousPoolUsers.getFirst().evictConnection();
                }
                return permits.contains(this) && (addedBytes < 0 || usedPoolBytes <= POOL_BYTES);
            }
        }

        public boolean isRevoked() {
            Principal current = principal;
            return current != null && !authenticator.isCurrent(current);
        }

        private void notifyIfRevoked() {
            if (isRevoked()) {
                channel.eventLoop().execute(() -> channel.pipeline().fireUserEventTriggered(new Revocation()));
            }
        }

        private void evictConnection() {
            releasePermit();
            var _ = channel.close();
        }

        private void releasePermit() {
            synchronized (ConnectionLimiter.this) {
                permits.remove(this);
                anonymousPermits.remove(this);
                anonymousPoolUsers.remove(this);
                usedPoolBytes -= poolBytes;
                poolBytes = 0;
            }
        }
    }
}

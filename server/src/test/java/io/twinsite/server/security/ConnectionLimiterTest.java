package io.twinsite.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twinsite.protocol.config.Credentials;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
    @Test
    void leavesDescriptorsToStorage() {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

        assertThat((long) ConnectionLimiter.computeConnectionLimit(Integer.MAX_VALUE, 0.5))
                .isLessThan(system.getMaxFileDescriptorCount() / 2);
        assertThat(ConnectionLimiter.computeConnectionLimit(10, 0.5)).isEqualTo(10);
    }

    @Test
    void neverEvictsAuthenticatedConnection() {
        var authenticator = new Authenticator(Credentials.generate());
        var limiter = new ConnectionLimiter(authenticator, () -> 1);
        var channel = new EmbeddedChannel();
        limiter.admitConnection(channel)
                .setPrincipal(authenticator.getAccount("admin").principal());

        assertThat(limiter.admitConnection(new EmbeddedChannel())).isNull();
        assertThat(channel.isOpen()).isTrue();

        var _ = channel.close();
        assertThat(limiter.admitConnection(new EmbeddedChannel())).isNotNull();
    }
}

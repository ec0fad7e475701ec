package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.buffer.BufferBudget;
import io.twinsite.server.security.Authenticator;
import org.junit.jupiter.api.Test;

class KvAdmissionTest {
    private final Authenticator authenticator = new Authenticator(EmbeddedClient.CREDENTIALS);
    private final BufferBudget budget = KvLimits.createDefaultBudget();
    private final EmbeddedClient client = new EmbeddedClient(new FakeBackend(), budget, authenticator);

    @Test
    void anonymousClientThatReadsNoResponseTakesNothingFromBodyPool() {
        var requests = Unpooled.buffer();
        for (int index = 0; index < 2000; index++) {
            client.createRequest(KvOpcode.GET_ERROR_MAP, NO_BYTES, "", NO_BYTES).writeTo(requests);
        }
        client.stopReading();

        client.channel.writeInbound(requests);

        assertThat(budget.getUsedPoolBytes()).isZero();
        assertThat(client.channel.isOpen()).isFalse();
    }

    @Test
    void refusesRequestsAndClosesAfterPasswordChange() {
        client.performHandshake(Role.ADMIN);

        authenticator.replaceUsers(EmbeddedClient.CREDENTIALS
                .withPassword("admin", "second-password")
                .users());
        client.channel.runPendingTasks();

        EmbeddedClient.assertError(client.callServer(client.createGet()), KvStatus.NO_ACCESS, "not authenticated");
        client.advanceTime(KvConnection.CLOSE_DELAY);
        assertThat(client.channel.isOpen()).isFalse();
    }
}

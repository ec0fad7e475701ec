package io.twinsite.server.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OpenRequestsTest {
    @Test
    void refusesRequestThatLockCouldDelayBeyondExit() {
        var nanoTime = new AtomicLong();
        var requests = new OpenRequests(nanoTime::get);
        nanoTime.addAndGet(Duration.ofHours(1).toNanos());
        requests.requireAccepting();
        requests.disableKeepAlive();
        requests.requireAccepting();

        nanoTime.addAndGet(Duration.ofSeconds(10).toNanos());

        assertThatThrownBy(requests::requireAccepting).hasMessageContaining("stopping");
    }
}

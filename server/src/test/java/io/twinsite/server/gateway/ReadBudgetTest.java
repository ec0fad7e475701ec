package io.twinsite.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadBudgetTest {
    private final ReadBudget budget = new ReadBudget("tests", 100);

    @Test
    void refusesUntilOtherReservationShrinks() {
        try (var first = budget.openReservation(Duration.ZERO);
                var second = budget.openReservation(Duration.ZERO)) {
            first.growTo(1000);
            assertThatThrownBy(() -> second.growTo(60)).hasMessageContaining("requested_bytes=60, node_limit=100");

            first.shrinkTo(40);
            second.growTo(60);
            assertThat(budget.getAvailableBytes()).isZero();
        }
        assertThat(budget.getAvailableBytes()).isEqualTo(100);
    }

    @Test
    void growingReservationsDoNotDeadlock() {
        var first = budget.openReservation(ReadBudget.DEFAULT_TIMEOUT);
        var second = budget.openReservation(ReadBudget.DEFAULT_TIMEOUT);
        first.growTo(50);
        second.growTo(50);

        var growth = CompletableFuture.runAsync(() -> growAndClose(first), Thread::startVirtualThread);
        growAndClose(second);

        assertThat(growth).succeedsWithin(ReadBudget.DEFAULT_TIMEOUT);
    }

    private static void growAndClose(ReadBudget.Reservation reservation) {
        try (reservation) {
            reservation.growTo(100);
        }
    }
}

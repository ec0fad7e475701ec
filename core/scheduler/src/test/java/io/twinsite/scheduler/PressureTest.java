package io.twinsite.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class PressureTest {
    private final Pressure pressure = new Pressure();

    @Test
    void followsHighestSource() {
        var cleanerLevel = new AtomicReference<>(PressureLevel.HIGH);
        pressure.setSource(PressureSource.THREAD, () -> PressureLevel.ELEVATED);
        pressure.setSource(PressureSource.CLEANER, cleanerLevel::get);

        assertThat(pressure.getLevel()).isEqualTo(PressureLevel.HIGH);
        assertThat(pressure.isAtLeast(PressureLevel.CRITICAL)).isFalse();

        cleanerLevel.set(PressureLevel.NORMAL);
        assertThat(pressure.getLevel()).isEqualTo(PressureLevel.ELEVATED);
        assertThat(pressure.getLevel(PressureSource.UNFLUSHED)).isEqualTo(PressureLevel.NORMAL);
    }
}

package io.twinsite.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.tools.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class CpuWaitMonitorTest {
    private static final int PROCESS_COUNT = 4;

    @Test
    void detectsProcessesThatShareOneCpu() throws IOException {
        String firstCpu = Files.readString(Path.of("/proc/self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
        var processes = new ArrayList<Process>();
        try {
            for (int index = 0; index < PROCESS_COUNT; index++) {
                processes.add(new ProcessBuilder(
                                "taskset", "--cpu-list", firstCpu, "sh", "-c", "ulimit -t 30; while :; do :; done")
                        .start());
            }
            try (var monitor = new CpuWaitMonitor(processes.stream()
                    .<LongSupplier>map(process -> process::pid)
                    .toList())) {
                assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> monitor.getWaitRatio() > PROCESS_COUNT - 2))
                        .isTrue();
            }
        } finally {
            processes.forEach(Process::destroyForcibly);
        }
    }
}

package io.twinsite.tools.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.http.VerifyReport;
import org.junit.jupiter.api.Test;

class VerificationTest {
    @Test
    void showsProgressBeforeAnyPartitionIsFinished() {
        var report = parseReport("""
                {"verified_partition_count": 0, "partition_count": 4, "scanned_fraction": 0.625}""");

        assertThat(Verification.getCompletedPercent(report)).isEqualTo(62);
    }

    @Test
    void showsFinishedPartitionsIfNodeReportsNoScannedFraction() {
        var report = parseReport("""
                {"verified_partition_count": 1, "partition_count": 4}""");

        assertThat(Verification.getCompletedPercent(report)).isEqualTo(25);
    }

    private static VerifyReport parseReport(String json) {
        return ApiJson.fromBytes(json.getBytes(UTF_8), VerifyReport.class);
    }
}

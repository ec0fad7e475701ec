package io.twinsite.audit.probe;

import io.twinsite.audit.check.Findings;
import io.twinsite.audit.client.LocalCluster.CommandResult;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.stream.Stream;

/** Records comparisons as the cases of one named check. */
record Expectations(String checkName, Findings findings) {
    void expectEqual(String description, Object expected, Object actual) {
        findings.recordCase(
                checkName, expected.equals(actual), description, "expected=" + expected, "actual=" + actual);
    }

    /** Expects {@code status}, and a body that contains each of {@code fragments}. */
    void expectStatus(int status, HttpResponse<String> response, String... fragments) {
        findings.recordCase(
                checkName,
                response.statusCode() == status && Stream.of(fragments).allMatch(response.body()::contains),
                response,
                "expected=" + status + List.of(fragments),
                "body=%.300s".formatted(response.body()));
    }

    void expectExit(int exitStatus, CommandResult result, String... fragments) {
        findings.recordCase(
                checkName,
                result.exitStatus() == exitStatus && Stream.of(fragments).allMatch(result.output()::contains),
                result,
                "expected=" + exitStatus + List.of(fragments));
    }
}

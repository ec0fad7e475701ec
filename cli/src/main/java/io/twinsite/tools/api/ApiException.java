package io.twinsite.tools.api;

import io.twinsite.protocol.http.Problem;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.tools.ToolException;
import java.util.List;
import java.util.Objects;

/** An error response of the HTTP API. */
public final class ApiException extends ToolException {
    private static final long serialVersionUID = 1L;

    private final ProblemCode code;
    private final transient List<Integer> partitions;

    ApiException(Problem problem) {
        super("%s (HTTP %d)".formatted(problem.detail(), problem.status()));
        this.code = problem.code();
        this.partitions = Objects.requireNonNullElse(problem.partitions(), List.of());
    }

    public ProblemCode getCode() {
        return code;
    }

    /** Returns the partitions whose change feed cursors have expired. */
    public List<Integer> getPartitions() {
        return partitions;
    }
}

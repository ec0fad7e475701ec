package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An RFC 9457 error response.
 *
 * @param title the reason phrase of {@code status}
 * @param status the HTTP status code
 * @param code what a program should branch on
 * @param detail names the offending parameter, its value and the limit
 * @param partitions for {@link ProblemCode#CURSOR_EXPIRED}, those to read from the beginning; otherwise null
 */
public record Problem(
        String title,
        int status,
        ProblemCode code,
        String detail,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Integer> partitions) {
    public Problem(String title, int status, ProblemCode code, String detail) {
        this(title, status, code, detail, null);
    }
}

package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * One line of a site's conflict feed: a record, a gap, or only the cursor of a partition that starts at its end.
 *
 * @param cursor is opaque, and resumes {@code partition} at {@code site} after this line
 * @param gap {@code purge}, {@code recovery} or {@code upgrade}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ConflictFeedLine(
        String site,
        int partition,
        String cursor,
        @Nullable ConflictJson conflict,
        @Nullable String gap) {}

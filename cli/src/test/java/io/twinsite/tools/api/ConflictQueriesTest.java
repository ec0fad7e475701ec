package io.twinsite.tools.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.http.ConflictFilter;
import io.twinsite.protocol.http.ConflictPage;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConflictQueriesTest {
    @Test
    void waitsLongerForPageThanNodeDoes() {
        var endpoint = URI.create("http://localhost");
        try (var client = new ApiClient(List.of(endpoint), "", "", null)) {
            ApiRequest request = new ConflictQueries(
                            client, new ConflictFilter(null, null, null, null, null, null, true))
                    .createListRequest();

            assertThat(request.toHttpRequest(endpoint, "").timeout().orElseThrow())
                    .isGreaterThan(ConflictPage.CROSS_SITE_TIMEOUT);
        }
    }
}

package io.twinsite.tools.kv;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.protocol.kv.KvStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InFlightTableTest {
    private final InFlightTable table = new InFlightTable();
    private final List<String> responses = new ArrayList<>();

    @Test
    void lateResponseToTimedOutRequestReachesNoHandler() {
        int timedOutOpaque = table.addRequest(createHandler("first"), 10);
        table.expireRequests(11);
        table.addRequest(createHandler("second"), 20);

        table.removeRequest(timedOutOpaque).onFailure(KvStatus.EXISTS, "");

        assertThat(responses).containsExactly("first:" + KvStatus.AMBIGUOUS);
    }

    @Test
    void failsEachUnansweredRequestOnce() {
        IntStream.range(0, 1_000).forEach(index -> table.addRequest(createHandler("request-" + index), index));

        table.expireRequests(500);
        table.failAllRequests("closed");

        assertThat(responses).hasSize(1_000).doesNotHaveDuplicates();
    }

    private ResponseHandler createHandler(String name) {
        return response -> responses.add(name + ":" + response.partitionOrStatus());
    }
}

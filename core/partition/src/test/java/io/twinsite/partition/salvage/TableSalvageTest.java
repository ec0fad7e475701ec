package io.twinsite.partition.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.conflict.ConflictSalvage;
import io.twinsite.partition.state.AppliedState;
import io.twinsite.partition.state.Table;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TableSalvageTest {
    private static final List<Key> KEYS = List.of(Key.of("a"), Key.of("b"), Key.of("c"));

    private final TestSite east = new TestSite(Site.EAST);
    private AppliedState state;

    @BeforeEach
    void storeConflictRecords() {
        var west = new TestSite(Site.WEST);
        KEYS.forEach(key -> west.putDocument(key, "loser"));
        east.runFor(Duration.ofSeconds(1));
        KEYS.forEach(key -> east.putDocument(key, "winner"));
        TestStream.exchangeMutations(east, west);
        east.flushEngines();
        state = new AppliedState(0, east.getContext());
    }

    @Test
    void salvagesAllRowsOfIntactTable() {
        assertThat(salvageConflictKeys()).isEqualTo(KEYS);
    }

    @Test
    @ExpectedFailure(messagePattern = "salvaged keys of a damaged table")
    void salvagesIntactRowsOfDamagedTable() {
        var rows = state.getTable(Table.CONFLICTS).scanRecords(new byte[0], null, KEYS.size(), Integer.MAX_VALUE);
        east.getKeyValueStore()
                .damageValue(new KeySpace(0, Table.CONFLICTS.getId())
                        .createKey(rows.get(1).key()));

        assertThat(salvageConflictKeys())
                .as("salvaged keys of a damaged table")
                .containsExactly(KEYS.getFirst(), KEYS.getLast());
    }

    private List<Key> salvageConflictKeys() {
        var salvage = new TableSalvage(state, Table.CONFLICTS);
        var loads = new PendingLoads();
        var items = new ArrayList<SalvagedItem>();
        for (int readCount = 0; readCount < 100 && !salvage.isComplete(); readCount++) {
            items.addAll(salvage.readItems(loads, rows -> ConflictSalvage.decodeRows(state, rows, _ -> null)));
        }
        assertThat(salvage.isComplete()).isTrue();
        return items.stream()
                .map(item -> ((SalvagedItem.Conflict) item).conflict().key())
                .toList();
    }
}

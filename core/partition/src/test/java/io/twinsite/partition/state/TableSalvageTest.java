package io.twinsite.partition.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.partition.api.Lineage;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.conflict.ConflictSalvage;
import io.twinsite.partition.testing.TestSite;
import io.twinsite.partition.testing.TestStream;
import io.twinsite.storage.PendingLoads;
import io.twinsite.storage.keyvalue.KeySpace;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableSalvageTest {
    private static final List<Key> KEYS = List.of(Key.of("a"), Key.of("b"), Key.of("c"));

    /** Too large to be part of a record. */
    private static final String WINNER_BODY = new BigInteger(32_000, new Random(1)).toString(Character.MAX_RADIX);

    private final TestSite east = new TestSite(Site.EAST);
    private AppliedState state;

    @BeforeEach
    void storeConflictRecords() {
        var west = new TestSite(Site.WEST);
        KEYS.forEach(key -> west.putDocument(key, "loser"));
        east.runFor(Duration.ofSeconds(1));
        KEYS.forEach(key -> east.putDocument(key, WINNER_BODY));
        TestStream.exchangeMutations(east, west);
        east.flushEngines();
        state = new AppliedState(0, east.getContext());
    }

    @Test
    void salvagesAllRowsOfIntactTable() {
        assertThat(salvageConflictKeys()).isEqualTo(KEYS);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1", "2, 2", "0, 1", "0, 2"})
    void salvagesIntactRowsOfDamagedTable(int damagedIndex, int otherDamagedIndex) {
        damageRows(Table.CONFLICT_RECORDS, IntStream.of(damagedIndex, otherDamagedIndex));
        var expectedKeys = new ArrayList<>(KEYS);
        expectedKeys.removeAll(List.of(KEYS.get(damagedIndex), KEYS.get(otherDamagedIndex)));

        assertThat(salvageConflictKeys()).isEqualTo(expectedKeys);
    }

    @Test
    void salvagesRecordsWhoseWinnersAreDamaged() {
        damageRows(Table.CONFLICT_COPIES, IntStream.range(0, KEYS.size()));

        assertThat(salvageConflictKeys()).isEqualTo(KEYS);
    }

    @Test
    void omitsRowsOfUnappliedRangeDeletion() {
        var rows =
                state.getTable(Table.CONFLICT_RECORDS).scanRecords(new byte[0], null, KEYS.size(), Integer.MAX_VALUE);
        var deletion = new Effect.DeleteRange(
                Table.CONFLICT_RECORDS.getId(),
                rows.getFirst().key(),
                rows.getLast().key());

        assertThat(salvageConflictKeys(deletion)).containsExactly(KEYS.getLast());
    }

    private void damageRows(Table table, IntStream rowIndexes) {
        var rows = state.getTable(table).scanRecords(new byte[0], null, KEYS.size(), Integer.MAX_VALUE);
        var space = new KeySpace(0, table.getId());
        rowIndexes.forEach(index -> east.getKeyValueStore()
                .damageValue(space.createKey(rows.get(index).key())));
    }

    private List<Key> salvageConflictKeys(Effect... unappliedEffects) {
        var salvage = new TableSalvage(state, Table.CONFLICT_RECORDS);
        Stream.of(unappliedEffects).forEach(salvage::applyEffect);
        var loads = new PendingLoads();
        var items = new ArrayList<Optional<SalvagedItem>>();
        for (int readCount = 0; readCount < 100 && !salvage.isComplete(); readCount++) {
            items.addAll(salvage.readItems(
                    loads, rows -> ConflictSalvage.decodeRows(state, rows, _ -> null, _ -> Lineage.EMPTY)));
        }
        assertThat(salvage.isComplete()).isTrue();
        return items.stream()
                .map(item ->
                        ((SalvagedItem.Conflict) item.orElseThrow()).conflict().key())
                .toList();
    }
}

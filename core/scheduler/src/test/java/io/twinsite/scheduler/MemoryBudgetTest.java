package io.twinsite.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
    private final MemoryBudget root = MemoryBudget.createRoot("shard", 1000);

    @Test
    void dividesLimitAmongDescendants() {
        root.createChild("entries", 2).createChild("winners", 10);
        root.createChild("fragments", 4);

        assertThat(root.listDescendants())
                .extracting(MemoryBudget::getPath, MemoryBudget::getLimitBytes)
                .containsExactly(
                        tuple("shard/entries", 500L),
                        tuple("shard/entries/winners", 50L),
                        tuple("shard/fragments", 250L));
    }

    @Test
    void refusesChildrenThatExceedTheirParent() {
        root.createChild("entries", 2);
        root.createChild("fragments", 2);

        assertThatThrownBy(() -> root.createChild("frames", 100))
                .hasMessageContainingAll("parent=shard", "name=frames", "limit_bytes=10", "unassigned_bytes=0");
    }

    @Test
    void countsSharedPoolAgainstParentAndReportsItsUse() {
        root.addSharedChild("buffers", 600, () -> 7);

        assertThat(root.listDescendants()).singleElement().returns(7L, MemoryBudget::getUsedBytes);
        assertThatThrownBy(() -> root.createChild("entries", 2)).hasMessageContaining("unassigned_bytes=400");
    }

    @Test
    void admitsOneOversizedItemWithoutAffectingSibling() {
        MemoryBudget entries = root.createChild("entries", 2);
        MemoryBudget fragments = root.createChild("fragments", 2);

        entries.reserveBytes(5000);
        assertThat(entries.hasCapacity()).isFalse();
        assertThat(fragments.hasCapacity()).isTrue();

        entries.releaseBytes(4501);
        assertThat(entries.hasCapacity()).isTrue();
    }
}

package io.twinsite.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ArrayPool;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WalBatchTest {
    private static final int PENDING_COUNT = 100;

    // All batches are pending at once, as during a slow sync, and each is the large one in its turn.
    @Test
    @SuppressWarnings("ByteBufferBackingArray") // Only the array's identity is used.
    void reusesArraysWhileBatchSizesVary() {
        ArrayPool pool = WalBatch.createPool(4 << 20);
        List<WalBatch> batches = Stream.generate(() -> new WalBatch(0, pool))
                .limit(PENDING_COUNT)
                .toList();
        byte[] payload = new byte[10_000];
        new SplittableRandom(1).nextBytes(payload);
        Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());

        for (WalBatch largeBatch : batches) {
            for (WalBatch batch : batches) {
                int firstOffset = batch.addEntry(0, 1, 1, 0, payload, payload.length);
                for (int index = 2; batch.equals(largeBatch) && index < 80; index++) {
                    var _ = batch.addEntry(0, index, 1, 0, payload, payload.length);
                }
                byte[] firstPayload = new byte[payload.length];
                batch.wrapRecords().get(firstOffset + WalBatch.ENTRY_PREFIX_BYTES, firstPayload);
                assertThat(firstPayload).isEqualTo(payload);
                arrays.add(batch.wrapRecords().array());
            }
            batches.forEach(WalBatch::clear);
        }

        assertThat(arrays.stream().mapToLong(array -> array.length).sum()).isLessThan(3 << 20);
    }
}

package io.twinsite.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.storage.TableRecord;
import io.twinsite.storage.keyvalue.KeyValueReader;
import org.junit.jupiter.api.Test;

class WriteBufferTest {
    private byte baseReadCount;

    @Test
    void readsNoBaseRecordBeyondThoseItReturns() {
        var base = new KeyValueReader() {
            @Override
            public byte[] getValue(byte[] key) {
                return null;
            }

            @Override
            public Cursor openCursor(byte[] fromKey, byte[] toKey) {
                return () -> new TableRecord(new byte[] {++baseReadCount}, new byte[1]);
            }
        };

        try (var cursor = new WriteBuffer(base, false).openCursor(new byte[] {0}, new byte[] {100})) {
            assertThat(cursor.readNext().key()).containsExactly(1);
            assertThat(cursor.readNext().key()).containsExactly(2);
        }

        assertThat(baseReadCount).isEqualTo((byte) 2);
    }
}

package io.twinsite.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTest {
    @Test
    void takesPartitionFromHighHalfOfCrc32() {
        // The CRC-32 check value of this text is 0xCBF43926.
        assertThat(Key.of("123456789").getPartition(1024)).isEqualTo(0x3F4);
    }

    @Test
    void sortsAsUnsignedBytes() {
        assertThat(new Key(new byte[] {0x7F})).isLessThan(new Key(new byte[] {(byte) 0x80}));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 251})
    void refusesLengthOutsideLimit(int length) {
        assertThatThrownBy(() -> new Key(new byte[length])).hasMessageContaining("key_bytes=" + length + ", limit=250");
    }
}

package io.twinsite.partition.lock;

import static io.twinsite.fuzz.Decoders.assertRefusedOrStable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.twinsite.model.Key;

class DeferredWriteFuzzTest {
    private static final Key KEY = Key.of("k");

    @FuzzTest
    void decodesDeferredWrite(byte[] input) {
        assertRefusedOrStable(
                input, value -> DeferredWriteCodec.encodeValue(DeferredWriteCodec.decodeValue(KEY, value)));
    }
}

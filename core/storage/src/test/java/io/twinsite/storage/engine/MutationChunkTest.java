package io.twinsite.storage.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinsite.model.ByteReader;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.MutationViews;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.storage.EngineOptions;
import io.twinsite.storage.KeyRange;
import io.twinsite.storage.MutationLog;
import io.twinsite.storage.keyvalue.FrozenChanges;
import io.twinsite.storage.keyvalue.KeySpace;
import io.twinsite.storage.keyvalue.KeyValueStore;
import io.twinsite.storage.memory.MemoryEngine;
import io.twinsite.storage.memory.MemoryKeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MutationChunkTest {
    private final MutationLog log =
            new MemoryEngine(EngineOptions.createDefault(1, 1)).getPartition(0).getMutationLog();

    @Test
    void keepsOnlyOneArrayOfLargeBodyOnceFlushHasCopiedIt() {
        Mutation mutation = createMutation(7, 1 << 20);
        var chunk = MutationChunk.of(List.of(mutation));

        byte[] encoding = chunk.toByteArray();

        assertThat(chunk.toByteArray()).isSameAs(encoding);
        assertThat(chunk.openEntries(7, new ByteReader(new byte[0])).getBuffer())
                .isSameAs(encoding);
        assertThat(MutationChunk.decodeMutations(encoding)).containsExactly(mutation);
        assertThat(chunk.getEntryBytes(7)).isEqualTo(mutation.getSizeBytes());
    }

    @Test
    void reusesArraysWhileStreamKeepsUp() {
        Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
        var page = new MutationViews();

        for (long sequence = 1; sequence <= 20_000; sequence++) {
            Mutation mutation = createMutation(sequence, 300);
            log.appendMutation(mutation);
            log.viewMutations(sequence, 1, page);
            assertThat(page.getFirst().toMutation()).isEqualTo(mutation);
            arrays.add(page.getFirst().getContent().getBodyBuffer());
            if (sequence % 100 == 0) {
                log.trimThrough(sequence - 160);
                assertThat(log.readMutations(0, 1)).containsExactly(createMutation(Math.max(1, sequence - 159), 300));
            }
        }

        assertThat(arrays).as("20,000 entries fill over 600 chunks").hasSizeLessThan(20);
    }

    @Test
    void keepsCopyIntactWhileTrimmedChunksAreReused() {
        List<Mutation> expected = LongStream.rangeClosed(11, 100)
                .mapToObj(sequence -> createMutation(sequence, 300))
                .toList();
        LongStream.rangeClosed(1, 100).forEach(sequence -> log.appendMutation(createMutation(sequence, 300)));
        log.trimThrough(10);
        MutationLog copy = ((BufferedMutationLog) log).copyOnto(new MemoryKeyValueStore());

        for (long sequence = 101; sequence <= 400; sequence++) {
            log.appendMutation(createMutation(sequence, 300));
            log.trimThrough(sequence - 50);
        }

        assertThat(copy.readMutations(0, Integer.MAX_VALUE)).isEqualTo(expected);
    }

    @Test
    void omitsTrimmedEntriesFromSealedChunks() {
        var chunks = new BufferedChunks();
        for (long sequence = 1; sequence <= 3; sequence++) {
            Mutation mutation = createMutation(sequence, 300);
            chunks.reserveEntry(sequence, mutation.getSizeBytes()).addMutation(mutation);
        }

        byte[] encoding = chunks.sealChunks(3).firstEntry().getValue().toByteArray();

        assertThat(MutationChunk.decodeMutations(encoding)).containsExactly(createMutation(3, 300));
    }

    @Test
    void deletesOnlyKeysOfStoredChunksWhileStreamKeepsUp() {
        var space = new KeySpace(0, KeySpace.MUTATIONS);
        var unflushedBytes = new UnflushedBytes();
        var flushedLog = new BufferedMutationLog(
                space, new BufferedTable(space, new MemoryKeyValueStore(), unflushedBytes), unflushedBytes);
        var store = new KeyRecorder();

        for (long sequence = 1; sequence <= 3000; sequence++) {
            flushedLog.appendMutation(createMutation(sequence, 300));
            if (sequence % 300 == 0) {
                flushedLog.trimThrough(sequence == 3000 ? sequence : sequence - 200);
                var flush = new ArrayList<FrozenChanges>();
                flushedLog.freezeChanges(flush);
                flush.forEach(changes -> changes.batchWriter().accept(store));
                flush.forEach(changes -> changes.onDurable().run());
            }
        }

        assertThat(store.keys).isEmpty();
        assertThat(store.deleteCount).isPositive().isEqualTo(store.putCount);
    }

    private static final class KeyRecorder implements KeyValueStore.Batch {
        final Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        int putCount;
        int deleteCount;

        @Override
        public void putValue(byte[] key, byte[] value) {
            keys.add(key);
            putCount++;
        }

        @Override
        public void deleteValue(byte[] key) {
            keys.remove(key);
            deleteCount++;
        }

        @Override
        public void deleteRange(byte[] fromKey, byte[] toKey) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void acceptLoss(KeyRange range) {
            throw new UnsupportedOperationException();
        }
    }

    private static Mutation createMutation(long sequence, int bodyBytes) {
        var body = new byte[bodyBytes];
        Arrays.fill(body, (byte) sequence);
        return new Mutation(
                sequence,
                Mutation.Kind.PUT,
                Key.of("manifest"),
                Version.NONE,
                VersionVector.EMPTY,
                Content.ofRaw(0, body),
                0);
    }
}

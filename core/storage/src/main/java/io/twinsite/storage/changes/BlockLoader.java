package io.twinsite.storage.changes;

import io.twinsite.model.Key;
import io.twinsite.model.Version;
import io.twinsite.storage.NotResidentException;
import io.twinsite.storage.ReadScope;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads blocks from their files for one shard: on background threads within a non-blocking read, and otherwise at once.
 * A loaded block is not evicted before its first use, so readers progress however many there are.
 */
final class BlockLoader {
    private static final int MAX_CACHED_BYTES = 4 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final ChangeFiles files;
    private final ReadScope scope;
    private final Executor threads;
    private final Map<Block, Entry> entries = new LinkedHashMap<>();
    private CompletableFuture<?> nextTick = CompletableFuture.completedFuture(null);
    private long cachedBytes;

    private static final class Entry {
        /** False if no thread could take the load, or it failed and may succeed later. */
        CompletableFuture<Boolean> load = new CompletableFuture<>();

        byte @Nullable [] records;
        boolean isUsed;
    }

    private record SearchId(Block lastBlock, Key key, Version version) {}

    BlockLoader(ChangeFiles files, ReadScope scope, Executor threads) {
        this.files = files;
        this.scope = scope;
        this.threads = threads;
    }

    /**
     * Returns the records of the first of {@code blocks}, or null if they are lost. The others are loaded with it.
     *
     * @throws UncheckedIOException after a transient failure of a blocking read, which cannot wait for a later one
     */
    byte @Nullable [] readRecords(List<Block> blocks) {
        Block block = blocks.getFirst();
        if (!scope.isNonBlocking()) {
            return files.readRecords(block);
        }
        if (!entries.containsKey(block) && evictUsedEntries()) {
            startLoad(blocks.stream().filter(next -> !entries.containsKey(next)).toList());
        }
        Entry entry = entries.get(block);
        if (entry != null) {
            ReadScope.throwIfRunning(entry.load);
            if (entry.load.join()) {
                entry.isUsed = true;
                return entry.records;
            }
            removeEntry(block);
        }
        throw createRetryException();
    }

    /** Searches {@code blocks} in one load, because they may exceed the cache. Throws like {@link #readRecords}. */
    boolean searchBlocks(List<Block> blocks, Key key, Version version) {
        if (!scope.isNonBlocking()) {
            return findVersion(blocks, key, version);
        }
        CompletableFuture<?> search = scope.getOrStartLoad(
                new SearchId(blocks.getLast(), key, version),
                () -> ReadScope.submitRead(
                        threads, () -> Optional.of(findVersion(blocks, key, version)), Optional.empty()));
        ReadScope.throwIfRunning(search);
        if (search.join().equals(Optional.empty())) {
            throw createRetryException();
        }
        return search.join().equals(Optional.of(true));
    }

    /** Lets the reads that found no room, or failed, try again. */
    void tick() {
        nextTick.complete(null);
    }

    private NotResidentException createRetryException() {
        if (nextTick.isDone()) {
            nextTick = new CompletableFuture<>();
        }
        return new NotResidentException(nextTick);
    }

    private boolean findVersion(List<Block> blocks, Key key, Version version) {
        var view = new ChangeView();
        return blocks.stream()
                .map(files::readRecords)
                .anyMatch(records -> records != null && view.wrap(records).findVersion(key, version));
    }

    private void startLoad(List<Block> blocks) {
        List<Entry> newEntries = blocks.stream().map(_ -> new Entry()).toList();
        CompletableFuture<Boolean> load = ReadScope.submitRead(
                threads,
                () -> {
                    for (int index = 0; index < blocks.size(); index++) {
                        newEntries.get(index).records = files.readRecords(blocks.get(index));
                    }
                    return true;
                },
                false);
        for (int index = 0; index < blocks.size(); index++) {
            newEntries.get(index).load = load;
            entries.put(blocks.get(index), newEntries.get(index));
            cachedBytes += getEntryBytes(blocks.get(index));
        }
        scope.trackLoad(load, () -> blocks.forEach(this::removeEntry));
    }

    /** Returns whether there is room for a load. */
    private boolean evictUsedEntries() {
        Iterator<Map.Entry<Block, Entry>> iterator = entries.entrySet().iterator();
        while (cachedBytes >= MAX_CACHED_BYTES && iterator.hasNext()) {
            var entry = iterator.next();
            if (entry.getValue().isUsed) {
                cachedBytes -= getEntryBytes(entry.getKey());
                iterator.remove();
            }
        }
        return cachedBytes < MAX_CACHED_BYTES;
    }

    private void removeEntry(Block block) {
        if (entries.remove(block) != null) {
            cachedBytes -= getEntryBytes(block);
        }
    }

    private static int getEntryBytes(Block block) {
        return ENTRY_OVERHEAD_BYTES + block.sizeBytes();
    }
}

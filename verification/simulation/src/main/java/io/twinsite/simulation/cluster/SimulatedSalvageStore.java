package io.twinsite.simulation.cluster;

import io.twinsite.model.Mutation;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.recovery.salvage.SalvageStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Keeps one machine's salvaged writes in memory, and completes each file after a delay. */
public final class SimulatedSalvageStore implements SalvageStore {
    private static final Duration MAX_SYNC_DELAY = Duration.ofMillis(100);

    private final Scheduler scheduler;
    private final List<List<SalvagedItem>> durableFiles = new ArrayList<>();
    private final List<PendingFile> pendingFiles = new ArrayList<>();

    /** A durable file that has not been reinserted. */
    record PendingFile(int partition, List<SalvagedItem> items) {}

    SimulatedSalvageStore(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public List<Mutation> listWrites() {
        return durableFiles.stream()
                .flatMap(List::stream)
                .filter(SalvagedItem.Write.class::isInstance)
                .map(item -> ((SalvagedItem.Write) item).mutation())
                .toList();
    }

    public List<List<SalvagedItem>> listFiles() {
        return List.copyOf(durableFiles);
    }

    public boolean hasPendingFiles() {
        return !pendingFiles.isEmpty();
    }

    List<PendingFile> listPendingFiles() {
        return List.copyOf(pendingFiles);
    }

    void deleteFile(PendingFile file) {
        pendingFiles.remove(file);
    }

    void deletePendingFiles() {
        pendingFiles.clear();
    }

    @Override
    public boolean hasQueueSpace() {
        return scheduler.getRandom().nextInt(20) != 0;
    }

    @Override
    public SalvageFile createFile(int partition) {
        var pendingItems = new ArrayList<SalvagedItem>();
        return new SalvageFile() {
            @Override
            public void appendItems(List<SalvagedItem> items) {
                pendingItems.addAll(items);
            }

            @Override
            public Future<?> completeFile(long unreadableCount) {
                var completion = new CompletableFuture<Boolean>();
                pendingItems.forEach(item -> scheduler.addCoverage(
                        item instanceof SalvagedItem.Write ? "recovery.salvaged_writes" : "recovery.salvaged_records",
                        1));
                scheduler.scheduleWithin(MAX_SYNC_DELAY, () -> {
                    pendingFiles.add(new PendingFile(partition, pendingItems));
                    completion.complete(durableFiles.add(pendingItems));
                });
                return completion;
            }
        };
    }
}

package io.twinsite.simulation.cluster;

import io.twinsite.model.Mutation;
import io.twinsite.partition.api.SalvagedItem;
import io.twinsite.partition.salvage.SalvageStore;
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
                scheduler.addCoverage("recovery.salvaged_writes", pendingItems.size());
                scheduler.scheduleWithin(MAX_SYNC_DELAY, () -> completion.complete(durableFiles.add(pendingItems)));
                return completion;
            }
        };
    }
}

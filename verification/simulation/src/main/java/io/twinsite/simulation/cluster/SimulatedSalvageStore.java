package io.twinsite.simulation.cluster;

import io.twinsite.model.Mutation;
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
    private final List<Mutation> durableWrites = new ArrayList<>();

    SimulatedSalvageStore(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    public List<Mutation> listWrites() {
        return List.copyOf(durableWrites);
    }

    @Override
    public boolean hasQueueSpace() {
        return scheduler.getRandom().nextInt(20) != 0;
    }

    @Override
    public SalvageFile createFile(int partition) {
        var pendingWrites = new ArrayList<Mutation>();
        return new SalvageFile() {
            @Override
            public void appendWrites(List<Mutation> writes) {
                pendingWrites.addAll(writes);
            }

            @Override
            public Future<?> completeFile(long unreadableCount) {
                var completion = new CompletableFuture<Boolean>();
                scheduler.addCoverage("recovery.salvaged_writes", pendingWrites.size());
                scheduler.scheduleWithin(
                        MAX_SYNC_DELAY, () -> completion.complete(durableWrites.addAll(pendingWrites)));
                return completion;
            }
        };
    }
}

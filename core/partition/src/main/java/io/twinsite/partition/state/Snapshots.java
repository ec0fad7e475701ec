package io.twinsite.partition.state;

import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Key;
import io.twinsite.raft.SnapshotExport;
import io.twinsite.raft.SnapshotImport;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.ExpiredSnapshotException;
import io.twinsite.storage.PartitionStorage;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Connects Raft's snapshot transfer to the engine's. All replicated state is in the engine, so nothing is added. */
public final class Snapshots {
    private final AppliedState state;
    private final PartitionStorage storage;

    public Snapshots(AppliedState state) {
        this.state = state;
        this.storage = state.getStorage();
    }

    public SnapshotExport exportSnapshot(Set<Key> lostKeys) {
        boolean canSendLostKeys = state.getContext().getClusterVersion().isActive(ClusterVersion.V2);
        var export = storage.openExport(canSendLostKeys ? lostKeys : Set.of());
        return new SnapshotExport() {
            @Override
            public byte @Nullable [] readChunk(int targetBytes) {
                try {
                    return export.hasNextChunk() ? export.readNextChunk(targetBytes) : null;
                } catch (DamagedDocumentException | ExpiredSnapshotException _) {
                    return new byte[0];
                }
            }

            @Override
            public void close() {
                export.close();
            }
        };
    }

    public SnapshotImport importSnapshot() {
        var storageImport = storage.beginImport();
        state.reloadHeader();
        return new SnapshotImport() {
            @Override
            public void writeChunk(byte[] chunk) {
                storageImport.writeChunk(chunk);
            }

            @Override
            public void finish(Runnable onDurable) {
                storageImport.finishImport();
                state.reloadHeader();
                storage.requestFlush(onDurable);
            }

            @Override
            public void abort() {
                clearStorage();
            }
        };
    }

    public void clearState(Runnable onDurable) {
        clearStorage();
        storage.requestFlush(onDurable);
    }

    private void clearStorage() {
        storage.clear();
        state.reloadHeader();
    }
}

package io.twinsite.partition.state;

import io.twinsite.model.Key;
import io.twinsite.raft.SnapshotExport;
import io.twinsite.raft.SnapshotImport;
import io.twinsite.storage.DamagedDocumentException;
import io.twinsite.storage.ExpiredSnapshotException;
import io.twinsite.storage.PartitionStorage;
import io.twinsite.storage.ShardStorage;
import io.twinsite.storage.StagedSnapshot;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Connects Raft's snapshot transfer to the engine's. Only the feed's recent changes are outside the engine. */
public final class Snapshots {
    private final AppliedState state;
    private final PartitionStorage storage;

    public Snapshots(AppliedState state) {
        this.state = state;
        this.storage = state.getStorage();
        storage.setAttachmentListener(state.getChangeFeed()::importChanges);
    }

    public SnapshotExport exportSnapshot(Set<Key> lostKeys) {
        var export = storage.openExport(lostKeys, state.getChangeFeed().exportChanges());
        return new SnapshotExport() {
            @Override
            public byte @Nullable [] readChunk(int targetBytes) {
                try {
                    return export.hasNextChunk()
                            ? state.getContext().getStorage().readResident(() -> export.readNextChunk(targetBytes))
                            : null;
                } catch (DamagedDocumentException | ExpiredSnapshotException _) {
                    return new byte[0];
                }
            }

            @Override
            public boolean isLoading() {
                return export.isLoading();
            }

            @Override
            public void close() {
                export.close();
            }
        };
    }

    /** Stages the snapshot, unless the partition has nothing to lose, or its old state takes the space that the snapshot needs. */
    public SnapshotImport importSnapshot() {
        ShardStorage shard = state.getContext().getStorage();
        boolean hasState =
                storage.getAppliedIndex() > 0 || shard.getDamagedPartitions().containsKey(state.getPartition());
        StagedSnapshot snapshot = hasState ? shard.stageSnapshot(state.getPartition()) : null;
        return snapshot == null ? createDirectImport() : createStagedImport(snapshot);
    }

    public boolean resumeImport(SnapshotImport.Listener listener) {
        return state.getContext().getStorage().resumeInstall(state.getPartition(), createInstallListener(listener));
    }

    private SnapshotImport createStagedImport(StagedSnapshot snapshot) {
        return new SnapshotImport() {
            @Override
            public void writeChunk(byte[] chunk) {
                snapshot.writeChunk(chunk);
            }

            @Override
            public void finish(Listener listener) {
                snapshot.startInstall(createInstallListener(listener));
            }

            @Override
            public void abort() {
                snapshot.discardChunks();
            }
        };
    }

    private StagedSnapshot.InstallListener createInstallListener(SnapshotImport.Listener listener) {
        return new StagedSnapshot.InstallListener() {
            @Override
            public void onStateReplaced() {
                state.reloadHeader();
            }

            @Override
            public void onInstallEnded(boolean isInstalled) {
                listener.onImportEnded(isInstalled);
            }
        };
    }

    private SnapshotImport createDirectImport() {
        var storageImport = storage.beginImport();
        state.reloadHeader();
        return new SnapshotImport() {
            @Override
            public void writeChunk(byte[] chunk) {
                storageImport.writeChunk(chunk);
            }

            @Override
            public void finish(Listener listener) {
                storageImport.finishImport();
                state.reloadHeader();
                storage.requestFlush(() -> listener.onImportEnded(true));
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

package io.twinsite.partition.testing;

import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Mutation;
import io.twinsite.model.Resolution;
import io.twinsite.partition.LeaderHooks;
import io.twinsite.partition.ReplicaHooks;
import io.twinsite.partition.api.PartitionMode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.dictionary.PartitionDictionaries;
import io.twinsite.partition.lock.DamageCheck;
import io.twinsite.partition.lock.LockManager;
import io.twinsite.partition.replication.BacklogReader;
import io.twinsite.partition.replication.InboundStream;
import io.twinsite.partition.replication.MergeRules;
import io.twinsite.partition.replication.MutationResolver;
import io.twinsite.partition.replication.OutboundStream;
import java.util.Set;
import java.util.function.Consumer;

/** The hooks of a replica without damage or merges. The tests of the shard module run the real ones. */
final class HealthyReplicaHooks implements ReplicaHooks {
    @Override
    public LeaderHooks createLeaderHooks(LeaderHooks.Writers writers) {
        return new HealthyLeaderHooks(writers);
    }

    @Override
    public void onEntryApplied(long index) {}

    @Override
    public Set<Key> listKeysLostAtSite() {
        return Set.of();
    }

    private record HealthyLeaderHooks(Writers writers) implements LeaderHooks, DamageCheck, MergeRules {
        @Override
        public void start(
                LockManager locks,
                PartitionDictionaries dictionaries,
                InboundStream inbound,
                OutboundStream outbound) {}

        @Override
        public PartitionMode getMode() {
            return PartitionMode.NORMAL;
        }

        @Override
        public boolean interceptRequest(Request request, Consumer<Response> callback) {
            return false;
        }

        @Override
        public DamageCheck getDamageCheck() {
            return this;
        }

        @Override
        public BacklogReader getBacklogReader() {
            return writers.state().getCommitted().getStorage().getMutationLog()::viewMutations;
        }

        @Override
        public MergeRules createMergeRules(MutationResolver resolver) {
            return this;
        }

        @Override
        public void onImport() {}

        @Override
        public void onClockReturned(long timestamp) {}

        @Override
        public void onMigratedWrite() {}

        @Override
        public void onFollowerRecovered() {}

        @Override
        public void close() {}

        @Override
        public void holdRequest(Request request, Consumer<Response> callback) {
            throw new AssertionError("unexpected damage: key=" + request.key());
        }

        @Override
        public boolean isLost(Key key) {
            return false;
        }

        @Override
        public DocumentMetadata findResolvableMetadata(Key key) {
            return writers.documents().getMetadata(key);
        }

        @Override
        public Response.Failure createFailure(Key key) {
            throw new AssertionError("unexpected damage: key=" + key);
        }

        @Override
        public boolean isMetadataBeyondRepair(Key key) {
            return false;
        }

        @Override
        public void requireDrainable(Key key) {
            var _ = writers.documents().getMetadata(key);
            var _ = writers.state().findContent(key);
        }

        @Override
        public void handleControl(Mutation entry) {
            throw createMergeError(entry);
        }

        @Override
        public void resolveEntry(Mutation entry, DocumentMetadata current) {
            throw createMergeError(entry);
        }

        @Override
        public boolean interceptWrite(Mutation write, DocumentMetadata current, Resolution resolution) {
            return false;
        }

        @Override
        public void registerArrival(Mutation entry) {
            throw createMergeError(entry);
        }

        @Override
        public boolean isNewer(Mutation entry, DocumentMetadata current) {
            throw createMergeError(entry);
        }

        @Override
        public boolean mayRecord(Mutation entry, DocumentMetadata current) {
            return false;
        }

        private static AssertionError createMergeError(Mutation entry) {
            return new AssertionError("unexpected entry of a merge: kind=" + entry.kind());
        }
    }
}

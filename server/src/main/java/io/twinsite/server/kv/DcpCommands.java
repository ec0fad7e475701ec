package io.twinsite.server.kv;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.FailoverLog;
import io.twinsite.partition.api.PartitionQueries;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.collection.CollectionManifest;
import io.twinsite.server.collection.ManifestSource;
import io.twinsite.server.gateway.Blocking;
import io.twinsite.server.gateway.LocalReplicas;
import io.twinsite.server.gateway.NotLeaderException;
import io.twinsite.server.peer.RpcException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Answers one DCP consumer's requests, in their order, on its {@link DcpProducer}'s thread. */
final class DcpCommands {
    private static final Duration MANIFEST_TIMEOUT = Duration.ofSeconds(2);
    private static final int ACTIVE_STATE = 1;

    private final LocalReplicas replicas;
    private final ManifestSource manifests;
    private final int partitionCount;
    private final DcpSettings settings;
    private final DcpStreams streams;
    private final Consumer<KvFrame> output;
    private final Function<ReplyFactory, KvFrame> redirectFactory;
    private boolean hasRefreshedManifest;

    DcpCommands(
            KvBackend backend,
            DcpSettings settings,
            DcpStreams streams,
            Consumer<KvFrame> output,
            Function<ReplyFactory, KvFrame> redirectFactory) {
        this.replicas = backend.getDcpBackend().replicas();
        this.manifests = backend.getManifests();
        this.partitionCount = backend.getPartitionCount();
        this.settings = settings;
        this.streams = streams;
        this.output = output;
        this.redirectFactory = redirectFactory;
    }

    void answerRequest(KvFrame request) {
        var reply = new ReplyFactory(request.opcode(), request.opaque());
        try {
            switch (request.opcode()) {
                case DcpOpcode.REQUEST_STREAM -> openStream(request, reply);
                case DcpOpcode.CLOSE_STREAM -> closeStream(request, reply);
                default -> output.accept(reply.createResponse(KvStatus.SUCCESS, answerQuery(request)));
            }
        } catch (RefusedException refusal) {
            output.accept(reply.createError(refusal.getStatus(), String.valueOf(refusal.getMessage())));
        } catch (MalformedDataException malformed) {
            output.accept(reply.createError(KvStatus.INVALID, String.valueOf(malformed.getMessage())));
        } catch (NotLeaderException | RpcException _) {
            output.accept(redirectFactory.apply(reply));
        }
    }

    private byte[] answerQuery(KvFrame request) {
        return switch (request.opcode()) {
            case KvOpcode.NOOP -> KvFrame.NO_BYTES;
            case DcpOpcode.CONTROL -> {
                settings.applyControl(request);
                yield KvFrame.NO_BYTES;
            }
            case KvOpcode.GET_COLLECTION_MANIFEST -> getManifest().toSdkJson();
            case DcpOpcode.GET_SEQUENCES -> listSequences(request);
            case DcpOpcode.GET_FAILOVER_LOG -> encodeBranches(readReplicaLog(request));
            case DcpOpcode.OBSERVE_SEQUENCE -> observeSequence(request);
            default ->
                throw new RefusedException(
                        KvStatus.UNKNOWN_COMMAND,
                        "command is not supported on a DCP connection: opcode=0x%02x".formatted(request.opcode()));
        };
    }

    private void openStream(KvFrame frame, ReplyFactory reply) {
        int partition = requirePartition(frame);
        var request = DcpStreamRequest.fromFrame(frame, settings, getManifest());
        if (streams.isOpen(partition)) {
            throw new RefusedException(KvStatus.EXISTS, "the stream is already open: partition=" + partition);
        }
        FailoverLog log = replicas.queryLeader(partition, PartitionQueries::getFailoverLog);
        if (request.dependsOnLatestChange(log)) {
            var _ = replicas.confirmLeaders(List.of(partition));
            log = replicas.queryLeader(partition, PartitionQueries::getFailoverLog);
            request = request.resolveSequences(log);
        }
        if (request.canResume(log)) {
            output.accept(reply.createResponse(KvStatus.SUCCESS, encodeBranches(log)));
            streams.openStream(partition, frame.opaque(), request, log);
        } else {
            // Before any later point, the consumer may have skipped a change that a forgotten one had replaced.
            output.accept(reply.createResponse(KvStatus.ROLLBACK, new byte[Long.BYTES]));
        }
    }

    private void closeStream(KvFrame request, ReplyFactory reply) {
        int partition = requirePartition(request);
        if (!streams.isOpen(partition)) {
            throw new RefusedException(KvStatus.NOT_FOUND, "the stream is not open: partition=" + partition);
        }
        output.accept(reply.createResponse(KvStatus.SUCCESS));
        streams.endStream(partition, DcpEncoder.EndReason.CLOSED);
    }

    // The Java client asks before each stream request, and fails the stream on an error. Streams announce what it
    // lacks.
    private CollectionManifest getManifest() {
        if (settings.hasCollections() && !hasRefreshedManifest) {
            hasRefreshedManifest = true;
            Blocking.awaitCompletion(manifests.refreshManifest(), MANIFEST_TIMEOUT);
        }
        return manifests.getCachedManifest();
    }

    /** Lists the confirmed leaderships, so each sequence covers every write acknowledged before the request. */
    private byte[] listSequences(KvFrame request) {
        var writer = new ByteWriter();
        if (request.extras().length > 0
                && DcpSettings.requireExtras(request, Integer.BYTES).getInt() > ACTIVE_STATE) {
            return KvFrame.NO_BYTES;
        }
        try {
            List<Integer> partitions = replicas.confirmLeaders(
                    IntStream.range(0, partitionCount).boxed().toList());
            replicas.queryLeaders(
                            partitions, (_, queries) -> queries.getEndCursor().sequence())
                    .forEach((partition, sequence) -> {
                        writePartition(writer, partition);
                        writer.writeLong(sequence);
                    });
        } catch (NotLeaderException _) {
            return KvFrame.NO_BYTES;
        }
        return writer.toByteArray();
    }

    /** Every change that a replica has applied is on the disks of a majority. */
    private byte[] observeSequence(KvFrame request) {
        if (request.value().length != Long.BYTES) {
            throw new MalformedDataException("value must be a branch ID: value_bytes=" + request.value().length);
        }
        long branchId = ByteBuffer.wrap(request.value()).getLong();
        FailoverLog log = readReplicaLog(request);
        var writer = new ByteWriter();
        writer.writeBoolean(branchId != log.getCurrentId());
        writePartition(writer, request.partitionOrStatus());
        writer.writeLong(log.getCurrentId());
        writer.writeLong(log.lastSequence());
        writer.writeLong(log.lastSequence());
        if (branchId != log.getCurrentId()) {
            writer.writeLong(branchId);
            writer.writeLong(log.findSharedSequence(branchId));
        }
        return writer.toByteArray();
    }

    // A follower answers too, because the Java client closes its connection if a poll is redirected.
    private FailoverLog readReplicaLog(KvFrame request) {
        return replicas.queryReplica(requirePartition(request), PartitionQueries::getFailoverLog);
    }

    private int requirePartition(KvFrame request) {
        if (request.partitionOrStatus() >= partitionCount) {
            throw new MalformedDataException("partition must be in [0, %d]: partition=%d"
                    .formatted(partitionCount - 1, request.partitionOrStatus()));
        }
        return request.partitionOrStatus();
    }

    private static byte[] encodeBranches(FailoverLog log) {
        var writer = new ByteWriter();
        for (FailoverLog.Branch branch : log.branches()) {
            writer.writeLong(branch.id());
            writer.writeLong(branch.startSequence());
        }
        return writer.toByteArray();
    }

    private static void writePartition(ByteWriter writer, int partition) {
        writer.writeByte(partition >>> Byte.SIZE);
        writer.writeByte(partition);
    }
}

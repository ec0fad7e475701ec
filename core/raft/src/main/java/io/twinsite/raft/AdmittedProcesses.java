package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The process of each member that a leader's barrier last named. An earlier process under the same node ID may still run,
 * and lacks what its successor has acknowledged. It recovers again when it receives this list, which travels in barriers
 * and ahead of vote requests, reports and snapshot offers.
 */
record AdmittedProcesses(List<Admitted> processes) implements Message {
    static final AdmittedProcesses NONE = new AdmittedProcesses(List.of());

    record Admitted(int nodeId, long bootNonce, LogPosition barrier) {}

    static AdmittedProcesses decodeBarrier(byte[] payload) {
        return payload.length == 0 ? NONE : readFrom(new ByteReader(payload));
    }

    static AdmittedProcesses readFrom(ByteReader reader) {
        return new AdmittedProcesses(Stream.generate(
                        () -> new Admitted(reader.readVarInt(), reader.readLong(), LogPosition.readFrom(reader)))
                .limit(reader.readCount())
                .toList());
    }

    byte[] encodeBarrier() {
        if (isEmpty()) {
            return Replica.NO_PAYLOAD;
        }
        var writer = new ByteWriter();
        writeTo(writer);
        return writer.toByteArray();
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(processes.size());
        for (Admitted process : processes) {
            writer.writeVarLong(process.nodeId());
            writer.writeLong(process.bootNonce());
            process.barrier().writeTo(writer);
        }
    }

    boolean isEmpty() {
        return processes.isEmpty();
    }

    @Nullable
    Admitted findProcess(int nodeId) {
        return processes.stream()
                .filter(process -> process.nodeId() == nodeId)
                .findFirst()
                .orElse(null);
    }

    /** Keeps the latest process of each node that passes {@code isRetained}. */
    AdmittedProcesses mergeProcesses(List<Admitted> otherProcesses, IntPredicate isRetained) {
        var latestByNodeId = Stream.concat(processes.stream(), otherProcesses.stream())
                .filter(process -> isRetained.test(process.nodeId()))
                .collect(Collectors.toMap(
                        Admitted::nodeId,
                        process -> process,
                        BinaryOperator.maxBy(Comparator.comparing(Admitted::barrier)),
                        TreeMap::new));
        return new AdmittedProcesses(List.copyOf(latestByNodeId.values()));
    }
}

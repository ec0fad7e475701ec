package io.twinsite.tools.local;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.twinsite.protocol.config.IndexLists;
import java.util.List;
import java.util.stream.Collectors;

/** CPU numbers in the list format of taskset(1), such as {@code 0-5,8}. */
public record CpuList(List<Integer> cpus) {
    /** The most CPUs that Linux supports on x86-64. */
    private static final int MAX_CPU_COUNT = 8192;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static CpuList parse(String text) {
        return new CpuList(IndexLists.parseIndexes(text, MAX_CPU_COUNT));
    }

    /** Returns an exclusive equal share if the CPUs divide evenly among {@code nodeCount} nodes, and otherwise all. */
    CpuList selectShare(int nodeIndex, int nodeCount) {
        int shareSize = cpus.size() / nodeCount;
        return cpus.size() % nodeCount == 0
                ? new CpuList(cpus.subList(nodeIndex * shareSize, (nodeIndex + 1) * shareSize))
                : this;
    }

    @JsonValue
    @Override
    public String toString() {
        return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}

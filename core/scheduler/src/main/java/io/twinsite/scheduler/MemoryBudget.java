package io.twinsite.scheduler;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node in a tree that divides memory. The limits of a budget's children add up to at most its own, so a reservation
 * tests and changes only one counter. Each budget belongs to one thread (journal/resource-model.md).
 *
 * <p>A reservation may overdraw the limit, so that no item is too large to pass. Callers wait or refuse until
 * {@link #hasCapacity}.
 */
public final class MemoryBudget {
    private final String path;
    private final long limitBytes;
    private final List<MemoryBudget> children = new CopyOnWriteArrayList<>();
    private @Nullable LongSupplier sharedUsage;
    private long usedBytes;

    private MemoryBudget(String path, long limitBytes) {
        this.path = path;
        this.limitBytes = limitBytes;
    }

    public static MemoryBudget createRoot(String name, long limitBytes) {
        return new MemoryBudget(name, limitBytes);
    }

    /** Gives the new child {@code 1 / divisor} of this limit. Throws if the other children have left less. */
    public MemoryBudget createChild(String name, int divisor) {
        return createChildWithLimit(name, limitBytes / divisor);
    }

    /** Sets {@code childBytes} aside for a pool that several threads share, and that therefore counts its own use. */
    public void addSharedChild(String name, long childBytes, LongSupplier usage) {
        createChildWithLimit(name, childBytes).sharedUsage = usage;
    }

    /** Like {@link #createChild}, for a limit that the caller has derived from another one. */
    public MemoryBudget createChildWithLimit(String name, long childBytes) {
        long unassignedBytes = limitBytes
                - children.stream().mapToLong(MemoryBudget::getLimitBytes).sum();
        if (childBytes > unassignedBytes) {
            throw new IllegalArgumentException(
                    "the budget exceeds what its parent has left: parent=%s, name=%s, limit_bytes=%d, unassigned_bytes=%d"
                            .formatted(path, name, childBytes, unassignedBytes));
        }
        var child = new MemoryBudget(path.isEmpty() ? name : path + "/" + name, childBytes);
        children.add(child);
        return child;
    }

    public boolean hasCapacity() {
        return usedBytes < limitBytes;
    }

    /** Returns whether {@code byteCount} more stay within the limit, or would be the only reservation. */
    public boolean hasCapacityFor(long byteCount) {
        return usedBytes == 0 || usedBytes + byteCount <= limitBytes;
    }

    public void reserveBytes(long byteCount) {
        usedBytes += byteCount;
    }

    public void releaseBytes(long byteCount) {
        usedBytes -= byteCount;
    }

    /** Returns the names from the root to this budget, separated by slashes. */
    public String getPath() {
        return path;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    /** Returns the reservations in this budget itself. A user of a child reserves here too if both limits apply. */
    public long getUsedBytes() {
        return sharedUsage == null ? usedBytes : sharedUsage.getAsLong();
    }

    /** Returns the budgets below this one, each before its children. */
    public List<MemoryBudget> listDescendants() {
        return children.stream()
                .flatMap(child -> Stream.concat(Stream.of(child), child.listDescendants().stream()))
                .toList();
    }
}

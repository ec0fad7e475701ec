package io.twinsite.server.scheduling;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** A thread of this process as Linux sees it. The methods throw {@link IOException} once the thread has ended. */
record KernelThread(long id) {
    private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");

    // The system call numbers of x86-64.
    private static final long SCHED_SETAFFINITY = 203;
    private static final long SCHED_GETAFFINITY = 204;
    private static final long SCHED_SETATTR = 314;
    private static final long SCHED_GETATTR = 315;

    // The layout of struct sched_attr.
    private static final long ATTRIBUTE_BYTES = 48;
    private static final long NICE_OFFSET = 16;
    private static final long SLICE_OFFSET = 24;

    private static final long CPU_MASK_BYTES = 1024;

    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    static List<KernelThread> listThreads() throws IOException {
        try (var tasks = Files.list(TASK_DIRECTORY)) {
            return tasks.map(task ->
                            new KernelThread(Long.parseLong(task.getFileName().toString())))
                    .toList();
        }
    }

    /** Returns at most the first 15 characters of the name. */
    String readName() throws IOException {
        return readTaskFile("comm").strip();
    }

    /** Returns the time for which the thread has run, without the time that it waited for a CPU. */
    Duration readCpuTime() throws IOException {
        String statistics = readTaskFile("schedstat");
        return Duration.ofNanos(Long.parseLong(statistics, 0, statistics.indexOf(' '), 10));
    }

    int readNice() throws IOException {
        try (var arena = Arena.ofConfined()) {
            return readAttributes(arena).get(JAVA_INT, NICE_OFFSET);
        }
    }

    /** A zero {@code slice} selects the kernel's default. Kernels before 6.12 ignore it. */
    void setPriority(int nice, Duration slice) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment attributes = readAttributes(arena);
            attributes.set(JAVA_INT, NICE_OFFSET, nice);
            attributes.set(JAVA_LONG, SLICE_OFFSET, slice.toNanos());
            callKernel(SCHED_SETATTR, attributes.address(), 0);
        }
    }

    BitSet readAffinity() throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(CPU_MASK_BYTES, Long.BYTES);
            callKernel(SCHED_GETAFFINITY, mask.byteSize(), mask.address());
            return BitSet.valueOf(mask.toArray(JAVA_BYTE));
        }
    }

    void setAffinity(BitSet cpus) throws IOException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_BYTE, cpus.toByteArray());
            callKernel(SCHED_SETAFFINITY, mask.byteSize(), mask.address());
        }
    }

    private String readTaskFile(String name) throws IOException {
        return Files.readString(TASK_DIRECTORY.resolve(Long.toString(id), name));
    }

    private MemorySegment readAttributes(Arena arena) throws IOException {
        MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
        callKernel(SCHED_GETATTR, attributes.address(), ATTRIBUTE_BYTES);
        return attributes;
    }

    private void callKernel(long callNumber, long secondArgument, long thirdArgument) throws IOException {
        long result;
        try {
            result = (long) SYSCALL.invokeExact(callNumber, id, secondArgument, thirdArgument, 0L);
        } catch (Throwable failure) {
            throw new LinkageError("cannot invoke syscall", failure);
        }
        if (result < 0) {
            throw new IOException("system call failed: call_number=%d, thread_id=%d".formatted(callNumber, id));
        }
    }
}

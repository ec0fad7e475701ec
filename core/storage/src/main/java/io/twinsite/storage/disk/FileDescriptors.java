package io.twinsite.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.twinsite.storage.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Path;
import java.util.function.IntConsumer;

/** Opens files for C library calls that the JDK has no method for. */
final class FileDescriptors {
    static final int O_RDONLY = 0;
    static final int O_RDWR = 2;
    private static final NativeFunction OPEN = new NativeFunction(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final NativeFunction CLOSE = new NativeFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private FileDescriptors() {}

    /** Passes a descriptor of {@code path} to {@code action}. Does nothing if the file cannot be opened. */
    static void useDescriptor(Path path, int flags, IntConsumer action) {
        try (var arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.call(arena.allocateFrom(path.toString()), flags);
            if (descriptor >= 0) {
                action.accept(descriptor);
                CLOSE.call(descriptor);
            }
        }
    }
}

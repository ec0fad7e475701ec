package io.twinsite.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.twinsite.storage.NativeFunction;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Path;

/** Gives Linux advice about its page cache, which the JDK has no method for. */
final class PageCache {
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final NativeFunction FADVISE = new NativeFunction(
            "posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private PageCache() {}

    /** Frees the cached pages of the file at {@code path}. Does nothing if the file cannot be opened. */
    static void evictFile(Path path) {
        FileDescriptors.useDescriptor(
                path, FileDescriptors.O_RDONLY, descriptor -> FADVISE.call(descriptor, 0L, 0L, POSIX_FADV_DONTNEED));
    }
}

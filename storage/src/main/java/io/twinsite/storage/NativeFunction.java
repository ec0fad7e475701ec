package io.twinsite.storage;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** A function of the C library. */
public final class NativeFunction {
    private final String name;
    private final MethodHandle handle;

    public NativeFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        this.name = name;
        this.handle = linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }

    public Object call(Object... arguments) {
        try {
            return handle.invokeWithArguments(arguments);
        } catch (Throwable failure) {
            throw new StorageException("native call failed: function=" + name, failure);
        }
    }
}

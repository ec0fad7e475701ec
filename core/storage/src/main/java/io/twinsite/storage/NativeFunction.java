package io.twinsite.storage;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;

/** A function of the C library. */
public final class NativeFunction {
    private final String name;
    private final MethodHandle handle;

    public NativeFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        this.name = name;
        // Unlike invokeWithArguments, this adapts the handle only once.
        this.handle = linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options)
                .asSpreader(Object[].class, descriptor.argumentLayouts().size())
                .asType(MethodType.methodType(Object.class, Object[].class));
    }

    public Object call(Object... arguments) {
        try {
            return (Object) handle.invokeExact(arguments);
        } catch (Throwable failure) {
            throw new StorageException("native call failed: function=" + name, failure);
        }
    }
}

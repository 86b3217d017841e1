package dev.tessaline.server.system;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Calls functions of the C library. {@link #invoke} is too slow for the request path. */
@SuppressWarnings("restricted") // The C library has no other binding.
public final class CLibrary {
    private CLibrary() {}

    public static MethodHandle link(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }

    /** Returns the free pages of malloc to the kernel, if the library is glibc. Allocations wait meanwhile, for milliseconds. */
    public static void trimHeap() {
        if (Linker.nativeLinker().defaultLookup().find("malloc_trim").isPresent()) {
            invoke(link("malloc_trim", FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG)), 0L);
        }
    }

    public static Object invoke(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a call to the C library failed", e);
        }
    }
}

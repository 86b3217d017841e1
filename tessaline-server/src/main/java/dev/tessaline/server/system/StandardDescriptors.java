package dev.tessaline.server.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file descriptors of standard output and standard error. The JVM writes warnings, thread dumps and its last
 * message directly to them, partly while all other threads are stopped.
 */
public final class StandardDescriptors {
    private static final int STDOUT_FILENO = 1;
    private static final int STDERR_FILENO = 2;
    private static final int S_IFMT = 0xF000;
    private static final int S_IFIFO = 0x1000;
    private static final int S_IFSOCK = 0xC000;
    private static final int O_WRONLY = 1;
    private static final int O_NONBLOCK = 0x800;
    private static final int F_GETFL = 3;
    private static final int F_SETFL = 4;

    private static final MethodHandle OPEN = CLibrary.link(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle FCNTL = CLibrary.link(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle DUP2 = CLibrary.link("dup2", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle CLOSE = CLibrary.link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private StandardDescriptors() {}

    /** Makes a write to a full pipe or socket fail instead of wait. Files and terminals stay as they are. */
    public static void disableBlocking() {
        disableBlocking(STDOUT_FILENO);
        disableBlocking(STDERR_FILENO);
    }

    private static void disableBlocking(int descriptor) {
        Path path = Path.of("/proc/self/fd/" + descriptor);
        int fileType;
        try {
            fileType = (int) Files.getAttribute(path, "unix:mode") & S_IFMT;
        } catch (IOException _) {
            return; // The descriptor is closed.
        }
        if (fileType == S_IFSOCK || (fileType == S_IFIFO && !tryReopenPipe(path, descriptor))) {
            int flags = (int) CLibrary.invoke(FCNTL, descriptor, F_GETFL, 0);
            CLibrary.invoke(FCNTL, descriptor, F_SETFL, flags | O_NONBLOCK);
        }
    }

    /** A new open file description keeps the flag from the other processes that have inherited this one. */
    private static boolean tryReopenPipe(Path path, int descriptor) {
        try (Arena arena = Arena.ofConfined()) {
            int reopened = (int) CLibrary.invoke(OPEN, arena.allocateFrom(path.toString()), O_WRONLY | O_NONBLOCK);
            if (reopened < 0) {
                return false;
            }
            boolean replaced = (int) CLibrary.invoke(DUP2, reopened, descriptor) >= 0;
            CLibrary.invoke(CLOSE, reopened);
            return replaced;
        }
    }
}

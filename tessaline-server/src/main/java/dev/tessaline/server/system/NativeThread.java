package dev.tessaline.server.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * A thread of this process as the kernel sees it, which includes those of the JVM and of RocksDB. A thread may exit at any time, and
 * a container may forbid the changes, so they have no result.
 */
record NativeThread(int id) {
    private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
    private static final int CPU_SET_BYTES = 1024;
    private static final int PRIO_PROCESS = 0;

    /** Such a thread gets a tenth of a CPU on which an ordinary one is runnable. */
    private static final int BACKGROUND_NICE_INCREMENT = 10;

    private static final FunctionDescriptor AFFINITY_FUNCTION =
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle GET_AFFINITY = CLibrary.link("sched_getaffinity", AFFINITY_FUNCTION);
    private static final MethodHandle SET_AFFINITY = CLibrary.link("sched_setaffinity", AFFINITY_FUNCTION);
    private static final MethodHandle GET_PRIORITY =
            CLibrary.link("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle SET_PRIORITY =
            CLibrary.link("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

    /** For the system calls, the id 0 is the calling thread. */
    static final NativeThread CALLING_THREAD = new NativeThread(0);

    /** Returns the thread that started the process. Tools such as {@code taskset} and {@code renice} take its id for the process's. */
    static NativeThread getMainThread() {
        return new NativeThread(Math.toIntExact(ProcessHandle.current().pid()));
    }

    /** Returns no threads while the process has no free file descriptor. */
    static List<NativeThread> listThreads() {
        return Stream.ofNullable(new File(TASK_DIRECTORY.toString()).list())
                .flatMap(Stream::of)
                .map(id -> new NativeThread(Integer.parseInt(id)))
                .toList();
    }

    /** Returns the first 15 bytes of the name, or an empty string if the thread has exited. */
    String readName() {
        try {
            return Files.readString(TASK_DIRECTORY.resolve(id + "/comm")).strip();
        } catch (IOException _) {
            return "";
        }
    }

    BitSet getCpus() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment cpuSet = arena.allocate(CPU_SET_BYTES);
            CLibrary.invoke(GET_AFFINITY, id, cpuSet.byteSize(), cpuSet);
            return BitSet.valueOf(cpuSet.toArray(JAVA_BYTE));
        }
    }

    void setCpus(BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment cpuSet = arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(cpus.toByteArray(), CPU_SET_BYTES));
            CLibrary.invoke(SET_AFFINITY, id, cpuSet.byteSize(), cpuSet);
        }
    }

    private int getNiceValue() {
        return (int) CLibrary.invoke(GET_PRIORITY, PRIO_PROCESS, id);
    }

    /** Gives this thread the priority of background work. Only a privileged process can undo that. */
    void lowerPriority() {
        CLibrary.invoke(SET_PRIORITY, PRIO_PROCESS, id, getMainThread().getNiceValue() + BACKGROUND_NICE_INCREMENT);
    }
}

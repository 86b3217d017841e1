package dev.tessaline.server.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reaches the TCP sockets of this process through their file descriptors, for what the JDK has no option for. Every method blocks. */
public final class TcpSockets {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_USER_TIMEOUT = 18;
    private static final long SIOCOUTQ = 0x5411;
    private static final int MAX_ADDRESS_BYTES = 128;
    private static final int PORT_OFFSET = 2;
    private static final MethodHandle GET_NAME =
            CLibrary.link("getsockname", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    private static final MethodHandle GET_OPTION = CLibrary.link(
            "getsockopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));
    private static final MethodHandle SET_OPTION = CLibrary.link(
            "setsockopt", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CONTROL =
            CLibrary.link("ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));

    private TcpSockets() {}

    /**
     * Makes the sockets on {@code localPort} fail once their data has been unacknowledged for {@code timeout}. Accepted sockets inherit
     * this from their listener.
     */
    public static void setUserTimeout(int localPort, Duration timeout) {
        setOption(localPort, TCP_USER_TIMEOUT, Math.toIntExact(timeout.toMillis()));
    }

    /** Sets an integer {@code option} of level IPPROTO_TCP for the sockets on {@code localPort}. */
    public static void setOption(int localPort, int option, int value) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment valueSegment = arena.allocateFrom(JAVA_INT, value);
            for (int descriptor : findDescriptors(localPort, arena)) {
                CLibrary.invoke(SET_OPTION, descriptor, IPPROTO_TCP, option, valueSegment, Integer.BYTES);
            }
        }
    }

    /** Returns the timeout of each socket on {@code localPort}, which is zero if it has none. */
    public static List<Duration> getUserTimeouts(int localPort) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment millis = arena.allocate(JAVA_INT);
            List<Duration> timeouts = new ArrayList<>();
            for (int descriptor : findDescriptors(localPort, arena)) {
                if (tryGetUserTimeout(descriptor, millis, arena)) {
                    timeouts.add(Duration.ofMillis(millis.get(JAVA_INT, 0)));
                }
            }
            return timeouts;
        }
    }

    /** Returns whether the kernel holds output of a socket on {@code localPort} that its peer has not acknowledged. */
    public static boolean hasUnacknowledgedOutput(int localPort) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment byteCount = arena.allocate(JAVA_INT);
            return findDescriptors(localPort, arena).stream()
                    .anyMatch(descriptor -> (int) CLibrary.invoke(CONTROL, descriptor, SIOCOUTQ, byteCount) == 0
                            && byteCount.get(JAVA_INT, 0) > 0);
        }
    }

    private static List<Integer> findDescriptors(int localPort, Arena arena) {
        MemorySegment address = arena.allocate(MAX_ADDRESS_BYTES, Long.BYTES);
        MemorySegment length = arena.allocate(JAVA_INT);
        MemorySegment millis = arena.allocate(JAVA_INT);
        return Stream.ofNullable(new File("/proc/self/fd").list())
                .flatMap(Stream::of)
                .map(Integer::valueOf)
                .filter(descriptor -> {
                    length.set(JAVA_INT, 0, MAX_ADDRESS_BYTES);
                    return (int) CLibrary.invoke(GET_NAME, descriptor, address, length) == 0
                            && Short.toUnsignedInt(address.get(JAVA_SHORT.withOrder(ByteOrder.BIG_ENDIAN), PORT_OFFSET))
                                    == localPort
                            && tryGetUserTimeout(descriptor, millis, arena);
                })
                .toList();
    }

    /** Fails for any descriptor that is not a TCP socket. */
    private static boolean tryGetUserTimeout(int descriptor, MemorySegment millis, Arena arena) {
        return tryGetOption(descriptor, TCP_USER_TIMEOUT, millis, arena);
    }

    static boolean tryGetOption(int descriptor, int option, MemorySegment value, Arena arena) {
        MemorySegment length = arena.allocateFrom(JAVA_INT, (int) value.byteSize());
        return (int) CLibrary.invoke(GET_OPTION, descriptor, IPPROTO_TCP, option, value, length) == 0;
    }
}

package dev.tessaline.server.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.channels.SelectableChannel;
import org.jspecify.annotations.Nullable;

/**
 * Calls {@code recv} and {@code send} on the descriptor of a non-blocking socket. The caller must exclude a concurrent close, after
 * which the descriptor could belong to another file.
 */
public final class NativeSocket {
    public static final int NO_DESCRIPTOR = -1;

    /** The result of {@link #receiveBytes} when no input is available. */
    public static final int WOULD_BLOCK = -1;

    private static final int MSG_NOSIGNAL = 0x4000;
    private static final int EINTR = 4;
    private static final int EAGAIN = 11;
    private static final FunctionDescriptor TRANSFER_FUNCTION =
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);

    /** Neither call blocks, so the thread may stay in the state in which it can pass heap arrays. */
    private static final MethodHandle RECEIVE = CLibrary.link(
            "recv", TRANSFER_FUNCTION, Linker.Option.critical(true), Linker.Option.captureCallState("errno"));

    private static final MethodHandle SEND = CLibrary.link("send", TRANSFER_FUNCTION, Linker.Option.critical(true));
    private static final @Nullable MethodHandle GET_DESCRIPTOR = findDescriptorGetter();

    private NativeSocket() {}

    /** Returns {@link #NO_DESCRIPTOR} if {@code channel} is closed or the JVM hides its descriptor. */
    public static int getDescriptor(SelectableChannel channel) {
        return GET_DESCRIPTOR == null || !channel.isOpen()
                ? NO_DESCRIPTOR
                : (int) CLibrary.invoke(GET_DESCRIPTOR, channel);
    }

    /** Returns the memory in which one thread's calls of {@link #receiveBytes} store {@code errno}. */
    public static MemorySegment createCallState() {
        return MemorySegment.ofArray(
                new int[(int) Linker.Option.captureStateLayout().byteSize() / Integer.BYTES]);
    }

    /** Returns the number of bytes, 0 at the end of the input, or {@link #WOULD_BLOCK}. */
    public static int receiveBytes(int descriptor, MemorySegment buffer, int maxLength, MemorySegment callState)
            throws IOException {
        long length;
        try {
            length = (long)
                    RECEIVE.invokeExact(callState, descriptor, buffer, Math.min(maxLength, buffer.byteSize()), 0);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call recv for descriptor " + descriptor, e);
        }
        if (length >= 0) {
            return (int) length;
        }
        // On Linux, errno is the only member of the call state.
        int errno = callState.get(JAVA_INT, 0);
        if (errno == EAGAIN || errno == EINTR) {
            return WOULD_BLOCK;
        }
        throw new IOException("recv failed with errno " + errno);
    }

    /** Returns how many of the first {@code length} bytes the kernel has accepted. After an error that is 0, and later writes fail too. */
    public static int sendBytes(int descriptor, byte[] bytes, int length) {
        try {
            return (int) Math.max(0, (long) SEND.invokeExact(
                    descriptor, MemorySegment.ofArray(bytes), (long) Math.min(length, bytes.length), MSG_NOSIGNAL));
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call send for descriptor " + descriptor, e);
        }
    }

    /** No public API returns a socket's descriptor. The jar's manifest exports this package, except to a JVM that runs without -jar. */
    private static @Nullable MethodHandle findDescriptorGetter() {
        try {
            return MethodHandles.lookup()
                    .findVirtual(Class.forName("sun.nio.ch.SelChImpl"), "getFDVal", MethodType.methodType(int.class));
        } catch (ReflectiveOperationException e) {
            return null;
        }
    }
}

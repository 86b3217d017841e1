package dev.tessaline.server.storage.directory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tessaline.server.system.CLibrary;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;

/**
 * An open descriptor of a directory, for code that accepts only paths. Its {@linkplain #getPinnedPath pinned path} leads to that
 * directory even after a mount, an unmount or a rename has given the original path to another. Thread-safe.
 */
public final class DirectoryHandle implements AutoCloseable {
    /** O_RDONLY | O_CLOEXEC */
    private static final int OPEN_FLAGS = 0x80000;

    private static final MethodHandle OPEN = CLibrary.link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = CLibrary.link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private final Path path;
    private final int descriptor;
    private final Path pinnedPath;
    private final AtomicBoolean closed = new AtomicBoolean();

    public DirectoryHandle(Path path) throws IOException {
        this.path = path;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) CLibrary.invoke(OPEN, arena.allocateFrom(path.toString()), OPEN_FLAGS);
        }
        if (descriptor < 0) {
            // The JDK's exception names the cause.
            FileChannel.open(path).close();
            throw new IOException("cannot open the directory " + path);
        }
        Path link = Path.of("/proc/self/fd/" + descriptor);
        pinnedPath = Files.isDirectory(link) ? link : path;
    }

    /** Returns a path that is valid until {@link #close}. Without {@code /proc}, it is the original one. */
    public Path getPinnedPath() {
        return pinnedPath;
    }

    /** Returns {@code message} with the original path in place of the pinned one. */
    public String restorePaths(String message) {
        return pinnedPath.equals(path)
                ? message
                : message.replaceAll(pinnedPath + "(?!\\d)", Matcher.quoteReplacement(path.toString()));
    }

    /** Returns {@code failure} with the original paths, and of the same class if only that tells its reason. */
    public FileSystemException restorePaths(FileSystemException failure) {
        String file = restorePaths(String.valueOf(failure.getFile()));
        FileSystemException restored = switch (failure) {
            case AccessDeniedException _ -> new AccessDeniedException(file);
            case NoSuchFileException _ -> new NoSuchFileException(file);
            default -> new FileSystemException(file, null, failure.getReason());
        };
        restored.initCause(failure);
        return restored;
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            var _ = CLibrary.invoke(CLOSE, descriptor);
        }
    }
}

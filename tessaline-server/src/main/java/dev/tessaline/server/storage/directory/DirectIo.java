package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens files for I/O past the page cache. */
public final class DirectIo {
    public static final int BLOCK_BYTES = 4096;

    private static final Logger LOGGER = LoggerFactory.getLogger(DirectIo.class);

    private DirectIo() {}

    /** Returns null if the opening fails, or the file system has no direct I/O in blocks of {@link #BLOCK_BYTES}. */
    public static @Nullable FileChannel tryOpenChannel(Path path, OpenOption... options) {
        try {
            if (BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
                return openChannel(path, true, options);
            }
        } catch (IOException | UnsupportedOperationException e) {
            LOGGER.debug("Cannot open {} for direct I/O", path, e);
        }
        return null;
    }

    /** Opens {@code path}, with direct I/O if {@code direct} holds, which the file system must then support. */
    public static FileChannel openChannel(Path path, boolean direct, OpenOption... options) throws IOException {
        Set<OpenOption> allOptions = new HashSet<>(List.of(options));
        if (direct) {
            try {
                allOptions.add(getDirectOption());
            } catch (ReflectiveOperationException e) {
                throw new IOException("this JDK has no direct I/O", e);
            }
        }
        return FileChannel.open(path, allOptions);
    }

    /** A plain reference to this option draws a compiler warning that cannot be suppressed. */
    private static OpenOption getDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }
}

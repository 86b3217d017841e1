package dev.tessaline.bench.storage;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.bench.cluster.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A tmpfs, mounted noexec, that a test can fill. Needs root. */
public final class SmallVolume {
    private static final int SIZE_BYTES = 80 << 20;

    private final Path directory;
    private final Path fillerFile;

    /** Creates {@code directory} and mounts the volume on it. */
    public SmallVolume(Path directory) throws IOException, InterruptedException {
        this.directory = Files.createDirectory(directory);
        this.fillerFile = directory.resolve("filler");
        Commands.run("mount", "--types=tmpfs", "--options=noexec,size=" + SIZE_BYTES, "tmpfs", directory.toString());
    }

    public void fill() {
        assertThatThrownBy(() -> Files.write(
                        fillerFile, new byte[SIZE_BYTES], StandardOpenOption.CREATE, StandardOpenOption.APPEND))
                .isInstanceOf(IOException.class);
    }

    public void freeSpace() throws IOException {
        Files.delete(fillerFile);
    }

    public void unmount() throws IOException, InterruptedException {
        Commands.run("umount", "--lazy", directory.toString());
    }
}

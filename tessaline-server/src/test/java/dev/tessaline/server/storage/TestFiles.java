package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Copies and damages files. */
final class TestFiles {
    private TestFiles() {}

    static void runProgram(String... command) throws IOException {
        assertThat(new ProcessBuilder(command).start().onExit().join().exitValue())
                .as(String.join(" ", command))
                .isZero();
    }

    static long getSizeBytes(Path directory) {
        File[] entries = directory.toFile().listFiles();
        return entries == null
                ? directory.toFile().length()
                : Stream.of(entries)
                        .mapToLong(entry -> getSizeBytes(entry.toPath()))
                        .sum();
    }

    /** Omits the temporary file of the marker, which an open store may rename at any time. */
    static void copyDirectory(Path source, Path target) throws IOException {
        Files.copy(source, target, StandardCopyOption.COPY_ATTRIBUTES);
        if (!Files.isDirectory(source)) {
            return;
        }
        try (Stream<Path> entries = Files.list(source)) {
            for (Path entry :
                    entries.filter(path -> !path.endsWith("MARKER.tmp")).toList()) {
                copyDirectory(entry, target.resolve(entry.getFileName()));
            }
        }
    }

    static Path findLargestFile(Path directory, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }

    static List<Path> listOpenFiles() throws IOException {
        List<Path> files = new ArrayList<>();
        for (File link : new File("/proc/self/fd").listFiles()) {
            files.add(Path.of(link.getCanonicalPath()));
        }
        return files;
    }

    static Path findManifest(Path databaseDirectory) throws IOException {
        return databaseDirectory.resolve(
                Files.readString(databaseDirectory.resolve("CURRENT")).strip());
    }

    /** Returns the offset of the first occurrence of {@code bytes} in {@code file}. */
    static int findOffset(Path file, byte[] bytes) throws IOException {
        int offset = Files.readString(file, StandardCharsets.ISO_8859_1)
                .indexOf(new String(bytes, StandardCharsets.ISO_8859_1));
        assertThat(offset).isNotNegative();
        return offset;
    }

    static void invertByte(Path file, long offset) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer buffer = ByteBuffer.allocate(1);
            channel.read(buffer, offset);
            channel.write(ByteBuffer.wrap(new byte[] {(byte) ~buffer.get(0)}), offset);
        }
    }

    static void truncate(Path file, long sizeBytes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(sizeBytes);
        }
    }
}

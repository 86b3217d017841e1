package dev.tessaline.server.storage.directory;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory with the {@link DiskProof} files of one user. It must be on a memory file system, which no snapshot of a
 * disk includes, and closed to other users, who could otherwise forge a proof.
 *
 * @param path null for {@code /dev/shm/tessaline-UID}
 * @param nodeName tells apart containers that share the directory and mount their data at the same path
 */
public record ProofDirectory(@Nullable Path path, String nodeName, ProofTime.Source clock) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProofDirectory.class);
    private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs");
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");
    private static final String FILE_SUFFIX = ".proof";

    public ProofDirectory(@Nullable Path path, String nodeName) {
        this(path, nodeName, ProofTime::readSystemTime);
    }

    /** Opens the proof of the locked {@code dataDirectory}. If that fails, it warns and returns one that proves nothing. */
    public DiskProof openProof(Path dataDirectory) {
        try {
            UUID bootId = UUID.fromString(
                    Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip());
            Path file = getProofFile(dataDirectory);
            Path directory = Objects.requireNonNull(file.getParent());
            createPrivateDirectory(directory, dataDirectory);
            deleteOrphanedFiles(directory, clock.readTime());
            return DiskProof.open(file, dataDirectory, bootId.getLeastSignificantBits(), clock);
        } catch (IOException e) {
            LOGGER.warn(
                    "Cannot use --proof-dir, so the next start of this node will need both other replicas: {}",
                    e.toString());
            return DiskProof.createUnsaved();
        }
    }

    /** Returns the file for the exits that failures of the disk have caused, or empty if this directory is unusable. It does not touch that disk. */
    public Optional<Path> findDiskFailureFile(Path dataDirectory) {
        try {
            Path proofFile = getProofFile(dataDirectory);
            createPrivateDirectory(Objects.requireNonNull(proofFile.getParent()), dataDirectory);
            return Optional.of(proofFile.resolveSibling(proofFile.getFileName() + ".disk-failures"));
        } catch (IOException e) {
            LOGGER.debug("Cannot use --proof-dir", e);
            return Optional.empty();
        }
    }

    private Path getProofFile(Path dataDirectory) throws IOException {
        Path directory = path == null ? Path.of("/dev/shm/tessaline-" + readUserId()) : path.toAbsolutePath();
        return directory.resolve(
                UUID.nameUUIDFromBytes((nodeName + dataDirectory).getBytes(StandardCharsets.UTF_8)) + FILE_SUFFIX);
    }

    private static Object readUserId() throws IOException {
        return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    }

    private static void createPrivateDirectory(Path directory, Path dataDirectory) throws IOException {
        Object userId = readUserId();
        Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
                || !Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS)
                        .equals(userId)
                || !Files.getPosixFilePermissions(directory, LinkOption.NOFOLLOW_LINKS)
                        .equals(OWNER_ONLY)) {
            throw new IOException("%s must be a directory of user %s with mode 700".formatted(directory, userId));
        }
        String fileSystem = Files.getFileStore(directory).type();
        if (!MEMORY_FILE_SYSTEMS.contains(fileSystem)) {
            throw new IOException("%s must be on tmpfs or ramfs, got %s".formatted(directory, fileSystem));
        }
        if (directory.toRealPath().startsWith(dataDirectory)) {
            throw new IOException("%s must be outside the data directory".formatted(directory));
        }
    }

    private static void deleteOrphanedFiles(Path directory, ProofTime now) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
            for (Path file : files) {
                try {
                    DiskProof.deleteIfOrphaned(file, now);
                } catch (IOException | InvalidPathException e) {
                    LOGGER.debug("Cannot examine {}; another starting node may have deleted it", file, e);
                }
            }
        }
    }
}

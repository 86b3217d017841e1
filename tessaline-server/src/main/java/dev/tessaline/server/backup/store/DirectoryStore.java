package dev.tessaline.server.backup.store;

import dev.tessaline.server.storage.directory.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A directory that all nodes have mounted at the same path. */
public final class DirectoryStore implements ObjectStore {
    /** The files hold every value, so only the owner and the group of the root get access. */
    private static final int DIRECTORY_MODE = 0770;

    private static final int FILE_MODE = 0640;
    private static final String MODE_ATTRIBUTE = "unix:mode";
    private static final String OWNER_ATTRIBUTE = "unix:uid";
    private static final String GROUP_ATTRIBUTE = "unix:gid";

    private final Path root;
    private final Set<Path> durableDirectories = ConcurrentHashMap.newKeySet();

    public DirectoryStore(Path root) {
        this.root = root;
    }

    @Override
    public void writeFile(String name, byte[] contents, int length) throws IOException {
        Path file = root.resolve(name);
        Path temporaryFile = root.resolve(name + ".tmp");
        try {
            createDirectories(getParent(file));
            // A pruning that was killed while it wrote a cancellation file writes the same name again.
            Files.deleteIfExists(temporaryFile);
            try (FileChannel channel =
                    FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                inheritAccess(temporaryFile, FILE_MODE, root);
                Channels.newOutputStream(channel).write(contents, 0, length);
                channel.force(true);
            }
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncParentDirectory(file);
        } catch (IOException failure) {
            var _ = temporaryFile.toFile().delete();
            throw describeFailure("write", file, failure);
        }
    }

    @Override
    public byte @Nullable [] readFile(String name, int offset, int maxLength) throws IOException {
        try (FileChannel channel = FileChannel.open(root.resolve(name))) {
            byte[] contents = new byte[Math.clamp(channel.size() - offset, 0, maxLength)];
            int length = Channels.newInputStream(channel.position(offset)).readNBytes(contents, 0, contents.length);
            return length == contents.length ? contents : Arrays.copyOf(contents, length);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException failure) {
            throw describeFailure("read", root.resolve(name), failure);
        }
    }

    @Override
    public Map<String, Long> listSizes(String directory) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(root.resolve(directory))) {
            Map<String, Long> sizes = new TreeMap<>();
            for (Path entry : entries) {
                sizes.put(
                        directory + entry.getFileName() + (Files.isDirectory(entry) ? "/" : ""),
                        entry.toFile().length());
            }
            return sizes;
        } catch (NoSuchFileException _) {
            return Map.of();
        } catch (IOException failure) {
            throw describeFailure("list", root.resolve(directory), failure);
        }
    }

    /** Also deletes the directories that become empty, except for those directly in the root. */
    @Override
    public void deleteFile(String name) throws IOException {
        try {
            for (Path path = root.resolve(name); !getParent(path).equals(root); path = getParent(path)) {
                if (!tryDelete(path)) {
                    return;
                }
            }
        } catch (IOException failure) {
            throw describeFailure("delete", root.resolve(name), failure);
        }
    }

    @Override
    public void checkDeletable(String directory) throws IOException {
        Path path = root.resolve(directory);
        if (!Files.isWritable(path) && Files.exists(path)) {
            throw new IOException(
                    "this user may not delete files in %s, so nothing was deleted; run `chmod -R g+rwX %s` as their owner"
                            .formatted(path, root));
        }
        for (String name : listDirectory(directory)) {
            if (name.endsWith("/")) {
                checkDeletable(name);
            }
        }
    }

    /** Returns false if {@code path} is a directory with entries, or if another thread has deleted it or its parent. */
    private boolean tryDelete(Path path) throws IOException {
        try {
            Files.delete(path);
            durableDirectories.remove(path);
            DurableFiles.syncParentDirectory(path);
            return true;
        } catch (DirectoryNotEmptyException | NoSuchFileException _) {
            return false;
        }
    }

    /** Other nodes create the same directories concurrently, so even an existing one may not be durable yet. */
    private void createDirectories(Path directory) throws IOException {
        if (durableDirectories.contains(directory)) {
            return;
        }
        boolean isRoot = directory.equals(root);
        if (isRoot) {
            Files.createDirectories(getParent(root));
        } else {
            createDirectories(getParent(directory));
        }
        try {
            Files.createDirectory(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwxrwx---")));
            inheritAccess(directory, DIRECTORY_MODE, isRoot ? getParent(root) : root);
        } catch (FileAlreadyExistsException _) {
            // Its creator sets the permissions.
        }
        if (!isRoot) {
            DurableFiles.syncParentDirectory(directory);
        }
        durableDirectories.add(directory);
    }

    /** Gives {@code path} the group and the owner of {@code template}, and the bits of {@code mode} that the umask has removed. */
    private static void inheritAccess(Path path, int mode, Path template) {
        try {
            Files.setAttribute(path, MODE_ATTRIBUTE, (Integer) Files.getAttribute(path, MODE_ATTRIBUTE) | mode);
            Files.setAttribute(
                    path, GROUP_ATTRIBUTE, Files.getAttribute(template, GROUP_ATTRIBUTE), LinkOption.NOFOLLOW_LINKS);
            Files.setAttribute(
                    path, OWNER_ATTRIBUTE, Files.getAttribute(template, OWNER_ATTRIBUTE), LinkOption.NOFOLLOW_LINKS);
        } catch (IOException _) {
            // This user is not in that group, only root may give a file away, or the mount options fix all three.

        }
    }

    private static Path getParent(Path path) {
        return Objects.requireNonNull(path.getParent());
    }

    /** The message of some of the JDK's exceptions is only a path, so their type is added. */
    private IOException describeFailure(String action, Path path, IOException failure) {
        String remedy = failure instanceof AccessDeniedException
                ? "; the users of the nodes and of the command need a common group with access, as after `chgrp -R tessaline %s && chmod -R g+rwX %s`"
                        .formatted(root, root)
                : "";
        return new IOException(
                "cannot %s %s (%s: %s)%s"
                        .formatted(action, path, failure.getClass().getSimpleName(), failure.getMessage(), remedy),
                failure);
    }
}

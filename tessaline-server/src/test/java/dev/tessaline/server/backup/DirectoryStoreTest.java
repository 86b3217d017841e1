package dev.tessaline.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tessaline.server.backup.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest {
    @TempDir
    Path root;

    @Test
    void theGroupMayDeleteFilesWhateverTheUmaskAndOthersMayNotReadThem() throws IOException {
        new DirectoryStore(root).writeFile("data/backup/file", new byte[1], 1);

        for (String directory : List.of("data", "data/backup")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(directory))))
                    .isEqualTo("rwxrwx---");
        }
    }

    @Test
    void theFilesOfRootBelongToTheOwnerOfTheLocationOrOfItsParent() throws IOException {
        assumeTrue(Files.getAttribute(root, "unix:uid").equals(0), "only root may change an owner");
        Files.setAttribute(root, "unix:uid", 64001);
        Files.setAttribute(root, "unix:gid", 64002);

        new DirectoryStore(root.resolve("nightly")).writeFile("backups/file", new byte[1], 1);

        for (String name : List.of("nightly", "nightly/backups", "nightly/backups/file")) {
            assertThat(Files.readAttributes(root.resolve(name), "unix:uid,gid"))
                    .containsEntry("uid", 64001)
                    .containsEntry("gid", 64002);
        }
    }

    @Test
    void aFailedWriteLeavesNoTemporaryFile() throws IOException {
        var store = new DirectoryStore(root);
        store.writeFile("data/occupied/file", new byte[1], 1);

        assertThatThrownBy(() -> store.writeFile("data/occupied", new byte[1], 1))
                .hasMessageContaining("cannot write");
        assertThat(store.listDirectory("data/")).containsExactly("data/occupied/");
    }
}

package dev.tessaline.server.storage.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataDirectoryTest {
    @TempDir
    Path parent;

    @Test
    void onlyItsOwnerMayEnterANewDirectory() throws IOException {
        try (DataDirectory directory = DataDirectory.open(parent.resolve("data"))) {
            directory.prepareSubdirectories(directory.getRecordsDirectory());

            assertThat(readMode(directory.getRoot())).isEqualTo("rwx------");
            assertThat(readMode(directory.getRecordsDirectory())).isEqualTo("rwx------");
        }
    }

    /** An existing root may hold the files of other programs, and access for a group alone is the operator's choice. */
    @ParameterizedTest
    @CsvSource({"rwxr-xr-x, rwx------", "rwxr-x---, rwxr-x---"})
    void closesExistingRecordsToOtherUsers(String mode, String expectedMode) throws IOException {
        Path records = Files.createDirectory(parent.resolve("records"));
        Files.setPosixFilePermissions(records, PosixFilePermissions.fromString(mode));
        Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString(mode));

        try (DataDirectory directory = DataDirectory.open(parent)) {
            directory.prepareSubdirectories(records);
        }

        assertThat(readMode(records)).isEqualTo(expectedMode);
        assertThat(readMode(parent)).isEqualTo(mode);
    }

    private static String readMode(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }
}

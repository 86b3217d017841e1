package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("external")
class DebianJdkChoiceIT {
    /** The programs of this JDK only record their use. The archive is empty, so the build fails with any other JDK too. */
    @Test
    void skipsAJdkThatCannotLinkARuntime(@TempDir Path directory) throws Exception {
        Path usageFile = directory.resolve("usage");
        Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"\n");
        for (String program : new String[] {"jlink", "jdeps"}) {
            Path script = Files.writeString(
                    Files.createDirectories(directory.resolve("bin")).resolve(program),
                    "#!/bin/sh\necho %s \"$1\" >> '%s'\n".formatted(program, usageFile));
            Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
        }
        Path archive = directory.resolve("tessaline-1.tar.gz");
        runProgram("tar", "-czf", archive, "--files-from=/dev/null").assertSuccess();

        runProgram("env", "JAVA_HOME=" + directory, "../packaging/debian/build", archive, directory);

        assertThat(Files.readAllLines(usageFile)).containsOnly("jlink --help");
    }
}

package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ConnectionOptionsTest {
    @Test
    void laterConnectionsKeepAPasswordThatCanBeReadOnlyOnce(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("password"), "secret\n");
        ConnectionOptions options =
                CommandLine.populateCommand(new ConnectionOptions(), "--admin-password-file=" + file);
        var _ = options.createSettings();

        // A pipe reads as empty the second time.
        Files.writeString(file, "");

        assertThat(options.createSettings().credentials().passwords().admin()).containsExactly("secret");
    }
}

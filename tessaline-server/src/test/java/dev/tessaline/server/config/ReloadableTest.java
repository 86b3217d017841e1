package dev.tessaline.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.core.runtime.EventLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReloadableTest implements EventLog {
    private final List<String> logLines = new ArrayList<>();
    private Path file;
    private Reloadable<Credentials> credentials;

    @BeforeEach
    void loadPassword(@TempDir Path directory) throws IOException {
        file = Files.writeString(directory.resolve("password"), "old");
        credentials = NodeOptions.parseArguments(
                        "--name=n", "--rack=r", "--data-dir=d", "--admin-password=root", "--password-file=" + file)
                .getCredentials();
    }

    @Test
    void waitsUntilTheFileHasStoppedChanging() throws IOException {
        Files.writeString(file, "n");
        credentials.reloadIfChanged(this);
        Files.writeString(file, "\uFEFFnew \r\n\r\nold\r\n");
        credentials.reloadIfChanged(this);
        assertThat(credentials.get().passwords().client()).containsExactly("old");

        pollFile();

        assertThat(credentials.get().passwords().client()).containsExactly("new", "old");
        assertThat(logLines).containsExactly("reloaded the secrets");
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSecretFromAPipeDoesNotBlockTheReloadOfAnother() throws Exception {
        Path pipe = file.resolveSibling("pipe");
        createPipe(pipe);
        Process writer = new ProcessBuilder("sh", "-c", "echo root > \"$0\"", pipe.toString()).start();
        credentials = NodeOptions.parseArguments(
                        "--name=n",
                        "--rack=r",
                        "--data-dir=d",
                        "--admin-password-file=" + pipe,
                        "--password-file=" + file)
                .getCredentials();
        assertThat(writer.waitFor()).isZero();

        Files.writeString(file, "changed");
        pollFile();
        assertThat(credentials.get().passwords().client()).containsExactly("changed");
        assertThat(credentials.get().passwords().admin()).containsExactly("root");

        Files.delete(file);
        createPipe(file);
        pollFile();
        assertThat(credentials.isOutdated()).isTrue();
    }

    private static void createPipe(Path path) throws Exception {
        assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor())
                .isZero();
    }

    @Test
    void acceptsAHexadecimalSecretBeforeAShorterOne() throws IOException {
        Files.writeString(file, "5e".repeat(32) + "\nprevious\n");
        pollFile();

        assertThat(credentials.get().passwords().client()).containsExactly("5e".repeat(32), "previous");
    }

    @ParameterizedTest
    @CsvSource({
        "'', is empty",
        "root, must differ",
        "'a\nb\nc', has 3 lines",
        "'# client password\nnew', has a comment",
        "'qgIO8zRWSvrtcfHoZj4cR3Yb+6hxWk1ZPpN0/eL5mDa9TuJ7iKs2XvBnQyFwEdGl\nx8w=', one Base64 value"
    })
    void keepsThePreviousValueWhileTheFileIsInvalid(String content, String expectedMessage) throws IOException {
        Files.writeString(file, content);
        pollFile();

        assertThat(credentials.get().passwords().client()).containsExactly("old");
        assertThat(credentials.isOutdated()).isTrue();
        assertThat(credentials.findProblem("n").orElseThrow().cause()).startsWith("n cannot reload the secrets");
        assertThat(logLines).singleElement().asString().contains(expectedMessage);

        Files.writeString(file, "corrected");
        pollFile();

        assertThat(credentials.get().passwords().client()).containsExactly("corrected");
        assertThat(credentials.isOutdated()).isFalse();
        assertThat(credentials.findProblem("n")).isEmpty();
    }

    private void pollFile() {
        for (int count = 0; count < 4; count++) {
            credentials.reloadIfChanged(this);
        }
    }

    @Override
    public void info(String message) {
        logLines.add(message);
    }

    @Override
    public void warn(String message) {
        logLines.add(message);
    }
}

package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ErrorOutputTest {
    private final StringWriter errors = new StringWriter();

    @Test
    void escapesControlCharacters() {
        assertThat(runCommand("proxy", "--config", "a\u001b[2K\rb")).isEqualTo(2);

        assertThat(errors.toString()).contains("a\\x1b[2K\\x0db").doesNotContain("\u001b", "\r");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--cluster-secret hunter2",
                "--cluster-secret=hunter2",
                "--name --password=hunter2",
                "-a hunter2",
                "--seeds redis://user:hunter2@host"
            })
    void omitsTheValueOfAMisplacedSecret(String flags) {
        assertThat(runCommand(("proxy " + flags).split(" ", -1))).isEqualTo(2);

        assertThat(errors.toString())
                .containsAnyOf("--cluster-secret", "--password", "'-a'", "--seeds")
                .doesNotContain("hunter2");
    }

    private int runCommand(String... arguments) {
        return Main.createCommandLine(arguments).setErr(new PrintWriter(errors)).execute(arguments);
    }
}

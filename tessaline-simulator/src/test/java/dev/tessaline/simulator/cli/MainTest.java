package dev.tessaline.simulator.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class MainTest {
    private final StringWriter output = new StringWriter();

    @Test
    void runsConsecutiveSeeds() {
        assertThat(runCommand("--seed", "5", "--count", "2")).isZero();
        assertThat(output.toString())
                .contains("requests successful")
                .containsPattern("2 seeds from 5 in \\d+ s: 0 failed");
    }

    @Test
    void tracesOneKey() {
        assertThat(runCommand("--seed", "5", "--trace-key", "key-0")).isZero();
        assertThat(output.toString())
                .contains("stores key-0", "all faults stop", "seed 5 passed")
                .doesNotContain("stores key-1");
    }

    @Test
    void rejectsAnInvalidCount() {
        assertThat(runCommand("--count", "0")).isEqualTo(2);
        assertThat(output.toString()).contains("--count must be at least 1, got 0");
    }

    private int runCommand(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return new CommandLine(new Main()).setOut(writer).setErr(writer).execute(arguments);
    }
}

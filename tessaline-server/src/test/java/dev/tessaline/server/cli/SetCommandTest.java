package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SetCommandTest {
    @ParameterizedTest
    @ValueSource(strings = {"0", "-1", "9223372036854775807"})
    void timeToLiveOutOfRangeIsAUsageError(String seconds) {
        CommandLine command = Main.createCommandLine("set");

        assertThatThrownBy(() -> command.parseArgs("set", "key", "value", "--ttl=" + seconds))
                .isInstanceOf(CommandLine.ParameterException.class)
                .hasMessageContaining("--ttl must be in [1, ");
    }
}

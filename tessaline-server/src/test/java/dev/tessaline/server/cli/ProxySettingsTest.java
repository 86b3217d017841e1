package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.runtime.EventLog;
import dev.tessaline.server.config.ProxyOptions;
import dev.tessaline.server.transport.DescriptorLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ProxySettingsTest {
    private static final String REQUIRED_FLAGS = "--port=6379 --seeds=a:1";

    @Test
    void defaultsListenOnLoopback() {
        ProxyOptions options = loadOptions(REQUIRED_FLAGS);

        assertThat(options.getListenAddress().isLoopbackAddress()).isTrue();
        assertThat(options.getHttpPort()).isEqualTo(8379);
        assertThat(options.getName()).endsWith("-6379");
    }

    @ParameterizedTest
    @CsvSource({"--name=p, 4096", "--tls-cert-file=proxy.pem, 500", "--tls-cert-file=proxy.pem --max-clients=600, 600"})
    void defaultLimitOnClientsDependsOnTls(String flags, int expectedCount) {
        ProxyOptions options = loadOptions(REQUIRED_FLAGS + " " + flags);

        assertThat(options.getRequestOptions()
                        .createRespSettings(options.getCredentials(), 1 << 20, EventLog.SILENT)
                        .maxConnections())
                .isEqualTo(Math.min(expectedCount, DescriptorLimits.ofProcess().getMaxClientCount()));
    }

    @Test
    void anyAddressIsAllowedWithAPassword() {
        assertThat(loadOptions(REQUIRED_FLAGS + " --listen=0.0.0.0 --password=p")
                        .getListenAddress()
                        .isAnyLocalAddress())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            --listen=0.0.0.0                          | needs a client password
            --listen=192.0.2.1 --proxy-secret=s       | needs a client password
            --listen=0.0.0.0 --admin-password=p       | needs a client password
            --password=same --proxy-secret=same       | --proxy-secret must differ
            --cluster-secret=s                        | Unknown option
            --peer-tls-key-file=node.key              | a proxy takes only --peer-tls-ca-file
            --rack=a/b                                | --rack must be 1 to 63 letters
            --http-port=0                             | --http-port must be in [1, 65535], got 0
            """)
    void namesInvalidSetting(String flags, String expectedMessage) {
        assertThatThrownBy(() -> loadOptions(REQUIRED_FLAGS + " " + flags)).hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({"--port=6379, --seeds is required", "--seeds=a:1, --port is required"})
    void namesMissingSetting(String flags, String expectedMessage) {
        assertThatThrownBy(() -> loadOptions(flags)).hasMessageContaining(expectedMessage);
    }

    @Test
    void manualDescribesEverySetting() throws IOException {
        String manual = Files.readString(Path.of("../docs/configuration.md"));

        assertThat(new CommandLine(new ProxyCommand()).getCommandSpec().options())
                .allSatisfy(option -> assertThat(manual).contains("`" + option.longestName() + "`"));
    }

    private static ProxyOptions loadOptions(String flags) {
        return CommandLine.populateCommand(new ProxyCommand(), flags.split(" ", -1))
                .loadOptions(Map.of());
    }
}

package dev.tessaline.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tessaline.core.ownership.settings.DiskTrust;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.server.config.AddressOptions;
import dev.tessaline.server.config.ConfigurationException;
import dev.tessaline.server.config.Credentials;
import dev.tessaline.server.config.NodeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

class StartSettingsTest {
    private static final List<String> REQUIRED_FLAGS = List.of("--name=n1", "--rack=r1", "--data-dir=data");

    @TempDir
    Path directory;

    @Test
    void defaultsListenOnLoopback() {
        NodeOptions options = loadWithRequiredFlags();

        assertThat(options.getAddressOptions().resolveListenAddress().isLoopbackAddress())
                .isTrue();
        assertThat(options.getAddressOptions().getAdvertisedAddress()).hasToString("127.0.0.1:7379");
        assertThat(options.getTokenLimit()).isEqualTo(256);
        assertThat(options.getCredentials().get()).isEqualTo(Credentials.NONE);
    }

    @Test
    void readsConfigFileSavedOnWindows() throws IOException {
        Path file = writeFile(
                "\uFEFFname = n1\r\n\r\n# comment\r\n  rack=r1   # east\r\ndata-dir = \"/var/my data\"\r\n"
                        + "seeds = a:1, [::1]:2\r\nmemory = 1 GiB\r\npassword = a#b\\c${d}\r\nadmin-password = '@x # y'\r\nport\t=\t7000");

        NodeOptions options = loadOptions(Map.of(), List.of("--config=" + file));

        assertThat(options.getName()).isEqualTo("n1");
        assertThat(options.getRack()).isEqualTo("r1");
        assertThat(options.getDataDirectory()).isEqualTo(Path.of("/var/my data"));
        assertThat(options.getAddressOptions().getSeeds())
                .containsExactly(new NodeAddress("a", 1), new NodeAddress("::1", 2));
        assertThat(options.getMemoryBytes()).isEqualTo(1L << 30);
        assertThat(options.getCredentials().get().passwords().client()).containsExactly("a#b\\c${d}");
        assertThat(options.getCredentials().get().passwords().admin()).containsExactly("@x # y");
        assertThat(options.getAddressOptions().getAdvertisedAddress().port()).isEqualTo(7000);
    }

    @ParameterizedTest
    @CsvSource({
        "require-both-witnesses = true, NEVER",
        "require-both-witnesses = false, WITH_PROOF",
        "trust-disk = true, ALWAYS"
    })
    void readsDiskTrust(String setting, DiskTrust expectedTrust) throws IOException {
        NodeOptions options = loadWithRequiredFlags("--config=" + writeFile(setting));

        assertThat(options.getTuningOptions().getRestartOptions().getDiskTrust())
                .isEqualTo(expectedTrust);
    }

    @Test
    void rejectsContradictoryDiskTrust() {
        assertThatThrownBy(() -> loadWithRequiredFlags("--trust-disk", "--require-both-witnesses"))
                .hasMessageContaining("set at most one");
    }

    @Test
    void flagsReplaceConfigFileSettings() throws IOException {
        Path file = writeFile("name = other\nseeds = a:1\ntokens = 8\n");

        NodeOptions options = loadWithRequiredFlags(
                "--seeds", "b:2,c:3", "--insecure", "--listen=192.0.2.1", "--config", file.toString());

        assertThat(options.getName()).isEqualTo("n1");
        assertThat(options.getAddressOptions().getSeeds())
                .containsExactly(new NodeAddress("b", 2), new NodeAddress("c", 3));
        assertThat(options.getTokenLimit()).isEqualTo(8);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            prot = 7000          | line 2: unknown setting 'prot'
            config = other.conf  | line 2: unknown setting 'config'
            port = many          | line 2: Invalid value for option '--port': 'many'
            memory = 1.5x        | '1.5x' is not a size
            seeds = a            | address must be HOST:PORT, got 'a'
            insecure = perhaps   | 'perhaps' is not a boolean
            insecure =           | line 2: setting 'insecure' has no value
            port 7000            | line 2: expected 'name = value'
            tokens = 4           | line 2: setting 'tokens' appears twice
            port = 64000         | --port must be in [1, 62535], got 64000
            memory = 512         | --memory must be at least 64m, got 512 bytes
            listen = 192.0.2.1   | needs a cluster secret
            password = p         | --password needs --admin-password or --cluster-secret
            proxy-secret = s     | --proxy-secret needs --cluster-secret
            password-file = none | cannot read --password-file none: no such file
            advertise = a/b      | --advertise: host must be a host name or an IP address, got 'a/b'
            advertise = a:b      | --advertise: address must be HOST:PORT, got 'a:b'
            advertise = a:1:2    | --advertise: 'a:1' is not a valid host name or IP address
            advertise = a..b     | --advertise: 'a..b' is not a valid host name or IP address
            advertise = 127.0.0.256 | --advertise: '127.0.0.256' is not a valid host name or IP address
            advertise = a:64000  | --advertise: port must be in [1, 63535], got 64000
            advertise = a:63000  | the port of --advertise must be in [1, 62535], got 63000
            advertise = 0.0.0.0  | --advertise must be an address that peers and clients can connect to
            advertise = [::]:1   | --advertise must be an address that peers and clients can connect to
            listen = 127.0.0.1:1 | set the port with --port
            seeds = a:1:2        | 'a:1' is not a valid host name or IP address
            """)
    void namesInvalidSetting(String line, String expectedMessage) throws IOException {
        Path file = writeFile("tokens = 8\n" + line);

        assertThatThrownBy(() -> loadWithRequiredFlags("--config=" + file))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource({
        "node-1.test:7000, node-1.test:7000",
        "node_1, node_1:7379",
        "::1, [::1]:7379",
        "[::1], [::1]:7379",
        "[::1]:7000, [::1]:7000"
    })
    void advertisedPortMayDifferFromTheLocalOne(String advertised, String expectedAddress) {
        AddressOptions options =
                loadWithRequiredFlags("--advertise=" + advertised).getAddressOptions();
        assertThat(options.getAdvertisedAddress()).hasToString(expectedAddress);
        assertThat(options.getLocalAddress()).hasToString("127.0.0.1:7379");
    }

    @Test
    void namesMissingSetting() {
        assertThatThrownBy(() -> loadOptions(Map.of(), List.of("--name=n1", "--data-dir=data")))
                .hasMessageContaining("--rack is required");
    }

    @Test
    void onlyAPublicAddressWithoutInsecureIsOnASharedNetwork() {
        assertThat(loadWithRequiredFlags("--listen=192.0.2.1", "--cluster-secret=s", "--password=p")
                        .isOnSharedNetwork())
                .isTrue();
        assertThat(loadWithRequiredFlags("--listen=192.0.2.1", "--insecure").isOnSharedNetwork())
                .isFalse();
        assertThat(loadWithRequiredFlags("--listen=127.0.0.2").isOnSharedNetwork())
                .isFalse();
    }

    @Test
    void publicAddressNeedsBothSecretsOrInsecure() throws IOException {
        Path disabledInFile = writeFile("insecure = false");
        for (String flag : List.of("--cluster-secret=s", "--password=p", "--config=" + disabledInFile)) {
            assertThatThrownBy(() -> loadWithRequiredFlags("--listen=192.0.2.1", flag))
                    .hasMessageContaining("or --insecure");
        }
        assertThatThrownBy(() -> loadWithRequiredFlags("--listen=0.0.0.0", "--insecure"))
                .hasMessageContaining("needs --advertise");
        assertThat(loadWithRequiredFlags("--listen=192.0.2.1", "--cluster-secret=s", "--password=p")
                        .getAddressOptions()
                        .getAdvertisedAddress())
                .hasToString("192.0.2.1:7379");
    }

    @Test
    void readsSecretsFromFilesAndEnvironment() throws IOException {
        List<String> flags = new ArrayList<>(REQUIRED_FLAGS);
        flags.add("--password-file=" + writeFile("\uFEFFfrom-file\r\n"));

        Credentials credentials = loadOptions(
                        Map.of("TESSALINE_PASSWORD", "unused", "TESSALINE_CLUSTER_SECRET", "from-environment"), flags)
                .getCredentials()
                .get();

        assertThat(credentials.passwords().client()).containsExactly("from-file");
        assertThat(credentials.clusterSecrets()).containsExactly("from-environment");
        assertThat(credentials.passwords().admin().getFirst()).matches("[0-9a-f]{64}");
        assertThat(credentials.toString()).doesNotContain("from-");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "#prod\nsecret",
                "secret\n  #old",
                "#\nsecret",
                "# password goes here",
                ";prod\nsecret",
                "//prod\nsecret"
            })
    void commentIsNeverASecret(String text) throws IOException {
        Path file = writeFile(text);

        for (String secret : List.of("password", "read-only-password", "admin-password", "cluster-secret")) {
            assertThatThrownBy(() -> loadWithRequiredFlags("--%s-file=%s".formatted(secret, file)))
                    .hasMessageContaining("has a comment");
        }
    }

    @Test
    void clientPasswordIsNeverAnAdminCredential() {
        for (String flag : List.of("--admin-password=same", "--cluster-secret=same")) {
            assertThatThrownBy(() -> loadWithRequiredFlags("--password=same", flag))
                    .hasMessageContaining("must differ");
        }
    }

    @Test
    void manualDescribesEverySetting() throws IOException {
        String manual = Files.readString(Path.of("../docs/configuration.md"));

        assertThat(new CommandLine(new StartCommand()).getCommandSpec().options())
                .extracting(OptionSpec::longestName)
                .allSatisfy(flag -> assertThat(manual.contains("`" + flag + "`"))
                        .as("docs/configuration.md describes " + flag)
                        .isTrue());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "data ; comment",
                "\"data\"# comment",
                "\"data\";",
                "\u201Cdata\u201D",
                "data\u00A0",
                "~/data",
                "$HOME/data"
            })
    void refusesAnAmbiguousPathUnlessItIsQuoted(String value) throws IOException {
        Path unquotedFile = writeFile("name = n1\nrack = r1\ndata-dir = " + value);
        Path quotedFile = writeFile("name = n1\nrack = r1\ndata-dir = '%s'".formatted(value));

        assertThatThrownBy(() -> loadOptions(Map.of(), List.of("--config=" + unquotedFile)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("line 3", "data-dir");
        assertThat(loadOptions(Map.of(), List.of("--config=" + quotedFile)).getDataDirectory())
                .isEqualTo(Path.of(value));
    }

    @ParameterizedTest
    @CsvSource({"60, 4", "76, 20"})
    void refusesAHexadecimalSecretThatIsWrapped(int firstLength, int secondLength) throws IOException {
        Path file = writeFile("a".repeat(firstLength) + "\n" + "b".repeat(secondLength) + "\n");

        assertThatThrownBy(() -> loadWithRequiredFlags("--admin-password-file=" + file))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("value on two lines");
    }

    private Path writeFile(String text) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "settings", ".conf"), text);
    }

    private static NodeOptions loadWithRequiredFlags(String... flags) {
        return loadOptions(
                Map.of(),
                Stream.concat(REQUIRED_FLAGS.stream(), Stream.of(flags)).toList());
    }

    private static NodeOptions loadOptions(Map<String, String> environment, List<String> flags) {
        String[] arguments = Stream.concat(Stream.of("start"), flags.stream()).toArray(String[]::new);
        CommandLine commandLine = Main.createCommandLine(arguments);
        commandLine.parseArgs(arguments);
        return commandLine
                .getSubcommands()
                .get("start")
                .<StartCommand>getCommand()
                .loadOptions(environment);
    }
}

package dev.tessaline.bench.operations;

import static dev.tessaline.bench.operations.ProgramResult.TIMEOUT;
import static dev.tessaline.bench.operations.ProgramResult.runProgram;
import static dev.tessaline.bench.operations.ProgramResult.runTessaline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.bench.cluster.LoopbackHosts;
import dev.tessaline.bench.cluster.NodeHttp;
import dev.tessaline.bench.cluster.Polling;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Installs the release archive under a temporary root, and runs the unit's own {@code ExecStart} as systemd would: as an
 * unprivileged user without a home directory, with an empty environment, in a read-only installation. It needs root.
 */
@Tag("external")
class SystemdUnitIT {
    private static final String USER = "nobody";

    private final Properties unit = new Properties();

    @TempDir
    Path root;

    /** Replaces the unit's runtime directory, which must be on a memory file system. */
    private final Path runtimeDirectory = Path.of("/dev/shm/unit-test-" + UUID.randomUUID());

    private Path configFile;
    private NodeAddress address;

    @BeforeEach
    void installRelease() throws Exception {
        Path installation = Files.createDirectories(root.resolve("opt/tessaline"));
        String releaseName = runTessaline("--version").assertSuccess().replace(' ', '-');
        runProgram(
                        "tar",
                        "-xzf",
                        "../tessaline-server/target/" + releaseName + ".tar.gz",
                        "-C",
                        installation,
                        "--strip-components=1")
                .assertSuccess();
        unit.load(new StringReader(readWithRelocatedPaths(installation.resolve("packaging/tessaline.service"))));
        address = new LoopbackHosts(0).createHost(0).address();
        configFile = Files.writeString(
                Files.createDirectories(root.resolve("etc/tessaline")).resolve("tessaline.conf"),
                readWithRelocatedPaths(installation.resolve("packaging/tessaline.conf")) + "port = " + address.port()
                        + "\n");
        // The JDK of the build may be in a home directory that the service's user cannot read.
        runProgram("cp", "-r", Path.of(System.getProperty("java.home")).toRealPath(), root.resolve("opt/java"))
                .assertSuccess();
        runProgram("chmod", "755", root).assertSuccess();
        runProgram(
                        "install",
                        "-d",
                        "-o",
                        USER,
                        "-m",
                        unit.getProperty("StateDirectoryMode"),
                        root.resolve("var/lib", unit.getProperty("StateDirectory")))
                .assertSuccess();
    }

    @AfterEach
    void deleteRuntimeDirectory() throws IOException {
        FileUtils.deleteDirectory(runtimeDirectory.toFile());
    }

    /** The boot does not wait for a {@code nofail} mount, and a node that starts on the empty mount point gives up its ranges. */
    @Test
    void waitsForTheVolumesWithinTheDataDirectory() {
        Path dataDirectory = root.resolve("var/lib", unit.getProperty("StateDirectory"));
        assertThat(unit.getProperty("RequiresMountsFor", ""))
                .contains(dataDirectory + "/records", dataDirectory + "/metadata");
    }

    @Test
    void startsAndExitsCleanlyOnTheStopSignal() throws Exception {
        Path logFile = root.resolve("service.log");
        Process service = new ProcessBuilder(createStartCommand())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            Polling.waitUntil(
                    "the node answers or exits",
                    TIMEOUT,
                    () -> !service.isAlive() || Files.readString(logFile).contains("waiting for init"));
            assertThat(NodeHttp.fetchBody(address, "/status").orElse(""))
                    .as(Files.readString(logFile))
                    .contains("node-1");

            service.destroy();

            assertThat(service.waitFor(Long.parseLong(unit.getProperty("TimeoutStopSec")), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(service.exitValue()).as(Files.readString(logFile)).isZero();
            assertThat(Files.readString(logFile)).doesNotContainIgnoringCase("warn", "error");
        } finally {
            service.destroyForcibly();
        }
    }

    @Test
    void theProxyStartsWithoutItsClusterAndExitsCleanlyOnTheStopSignal() throws Exception {
        unit.load(new StringReader(
                readWithRelocatedPaths(root.resolve("opt/tessaline/packaging/tessaline-proxy.service"))));
        NodeAddress proxyAddress = new LoopbackHosts(0).createHost(1).address();
        Files.writeString(
                configFile.resolveSibling("proxy.conf"),
                "port = %d%nseeds = %s%n".formatted(proxyAddress.port(), address));
        Process service = new ProcessBuilder(createStartCommand())
                .redirectErrorStream(true)
                .redirectOutput(root.resolve("proxy.log").toFile())
                .start();
        try {
            Polling.waitUntil(
                    "the proxy answers",
                    TIMEOUT,
                    () -> NodeHttp.fetchBody(proxyAddress, "/metrics").isPresent());
            assertThat(NodeHttp.isReady(proxyAddress)).isFalse();

            service.destroy();

            assertThat(service.waitFor(Long.parseLong(unit.getProperty("TimeoutStopSec")), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(service.exitValue()).isZero();
        } finally {
            service.destroyForcibly();
        }
    }

    @Test
    void anInvalidSettingPreventsARestartLoop() throws Exception {
        Files.writeString(configFile, "memroy = 2g\n", StandardOpenOption.APPEND);
        runProgram(createStartCommand().toArray())
                .assertFailure(Integer.parseInt(unit.getProperty("RestartPreventExitStatus")), "memroy");
    }

    private String readWithRelocatedPaths(Path file) throws IOException {
        return Files.readString(file)
                .replaceAll("/(opt|etc|var/lib)/tessaline", root + "$0")
                .replace("/run/tessaline", runtimeDirectory.toString());
    }

    private List<String> createStartCommand() {
        return List.of(
                "setpriv --reuid=%s --regid=nogroup --clear-groups --no-new-privs env -i --chdir=/ PATH=/usr/bin:/bin JAVA_HOME=%s %s"
                        .formatted(USER, root.resolve("opt/java"), unit.getProperty("ExecStart"))
                        .split(" ", -1));
    }
}

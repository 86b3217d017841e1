package dev.tessaline.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the functions of bin/lib with a script in place of {@code java}. */
class LauncherTest {
    private static final Path LIBRARY_DIRECTORY = Path.of("../bin/lib").toAbsolutePath();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"200m, 64m", "512m, 128m", "1g, 384m", "2g, 1408m", "3g, 2048m", "16g, 4096m", "64g, 8192m"})
    void defaultMemoryLeavesRoomForTheJvm(String machineMemory, String expectedSetting) throws Exception {
        writeJavaScript(
                "exec '%s/bin/java' -XX:MaxRAM=%s \"$@\"".formatted(System.getProperty("java.home"), machineMemory));

        assertThat(runScript("get_default_memory")).isEqualTo(expectedSetting);
    }

    /** Each TLS connection adds 64 KiB. The node itself reports an invalid count. */
    @ParameterizedTest
    @CsvSource({
        "--memory 2g, 384m",
        "--memory 8g --max-clients 50000 --peer-tls-cert-file node.pem, 1024m",
        "--memory 512m --tls-cert-file node.pem, 1009m",
        "--memory=8g --tls-cert-file=node.pem --max-clients=16000, 2024m",
        "--memory 2g --tls-cert-file node.pem --max-clients many, 1009m",
        "--config node.conf, 484m",
        "--config node.conf --max-clients 016, 385m"
    })
    void directMemoryHasRoomForTheRecordsOfAllTlsClients(String arguments, String expectedLimit) throws Exception {
        writeOldFile("node.conf", "memory = 2g\nmax-clients = 1600 # per node\ntls-cert-file = \"node.pem\"\n");

        assertThat(runScript(
                        "jvm_options=(); add_node_jvm_options %s; echo \"${jvm_options[@]}\"".formatted(arguments)))
                .contains(" -XX:MaxDirectMemorySize=%s ".formatted(expectedLimit));
    }

    @ParameterizedTest
    @CsvSource({
        "--port 6379, 92m",
        "--max-clients 10240, 332m",
        "--max-clients many, 92m",
        "--tls-cert-file proxy.pem, 84m"
    })
    void heapOfAProxyGrowsWithAChosenLimitOnClients(String arguments, String expectedLimit) throws Exception {
        writeJavaScript("exit 0");

        assertThat(runScript(
                        "jvm_options=(); add_proxy_jvm_options %s; echo \"${jvm_options[@]}\"".formatted(arguments)))
                .contains("-Xmx%s ".formatted(expectedLimit));
    }

    @ParameterizedTest
    @CsvSource({
        "'', -XX:+UseSerialGC",
        "-XX:+UseShenandoahGC, -XX:+UseShenandoahGC",
        "-XX:+UseSerialGC, -XX:+UseSerialGC",
        "-XX:+UseG1GC, -XX:+UseG1GC"
    })
    void proxyGetsOneCollector(String javaOptions, String expectedOption) throws Exception {
        assertThat(runScript("""
                TESSALINE_JAVA_OPTS='%s'; jvm_options=(); add_proxy_jvm_options
                printf '%%s\\n' "${jvm_options[@]}" $TESSALINE_JAVA_OPTS | grep 'Use.*GC$' | sort -u""".formatted(javaOptions))).isEqualTo(expectedOption);
    }

    /** The JVM refuses to start with two collectors. The options with {@code -XX:-UseZGC} are those of release 0.6.0's manual. */
    @ParameterizedTest
    @CsvSource({
        "'', G1",
        "-Xmx300m, G1",
        "-XX:+UseZGC, The Z Garbage Collector",
        "-XX:-UseZGC -XX:+UseParallelGC, Parallel",
        "-XX:-UseZGC -XX:+UseG1GC, G1"
    })
    void operatorMaySelectTheCollector(String javaOptions, String expectedCollector) throws Exception {
        assertThat(runScript("""
                TESSALINE_JAVA_OPTS='%s'; jvm_options=(); add_node_jvm_options --memory 1g
                '%s/bin/java' "${jvm_options[@]}" $TESSALINE_JAVA_OPTS -XX:-AlwaysPreTouch -Xlog:gc --version""".formatted(javaOptions, System.getProperty("java.home"))))
                .contains("Using " + expectedCollector)
                .doesNotContainIgnoringCase("warning");
    }

    /** The JVM does not check that a cache fits its jars, and an archive's files keep the time of their build. */
    @ParameterizedTest
    @ValueSource(strings = {"server.jar", "lib/tessaline-core.jar"})
    void classCacheIsRenewedAfterAJarIsReplacedByAnOlderFile(String replacedJar) throws Exception {
        writeJavaScript("""
                for argument; do
                  case $argument in -XX:AOTCacheOutput=*) cat server.jar lib/*.jar >"${argument#*=}" ;; esac
                done""");
        Files.createDirectory(directory.resolve("lib"));
        writeOldFile("server.jar", "first ");
        writeOldFile("lib/tessaline-core.jar", "first ");
        String printCache = """
                jvm_options=()
                add_class_cache_options "$PWD/server.jar"
                for option in "${jvm_options[@]}"; do
                  case $option in -XX:AOTCache=*) cat "${option#*=}" ;; esac
                done""";
        assertThat(runScript(printCache)).isEqualTo("first first");

        writeOldFile(replacedJar, "later ");

        assertThat(runScript(printCache)).contains("later");
        assertThat(directory.toFile().list())
                .filteredOn(name -> name.endsWith(".aot"))
                .hasSize(1);
    }

    private void writeJavaScript(String commands) throws IOException {
        Files.createDirectory(directory.resolve("bin"));
        Files.setPosixFilePermissions(
                writeOldFile("bin/java", "#!/bin/sh\n" + commands + "\n"),
                PosixFilePermissions.fromString("rwx------"));
        writeOldFile("release", "JAVA_VERSION=\"25\"\n");
    }

    private Path writeOldFile(String name, String contents) throws IOException {
        return Files.setLastModifiedTime(Files.writeString(directory.resolve(name), contents), FileTime.fromMillis(0));
    }

    private String runScript(String commands) throws IOException, InterruptedException {
        String script = "set -euo pipefail; for file in '%s'/*.sh; do source \"$file\"; done; %s"
                .formatted(LIBRARY_DIRECTORY, commands);
        var builder = new ProcessBuilder("bash", "-c", script)
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", directory.toString());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}

package dev.tessaline.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Runs a part of a test in a JVM with its own heap limit and environment. */
public final class ChildJvm {
    private static final long TIMEOUT_SECONDS = 300;

    private ChildJvm() {}

    /** Asserts that the main method of {@code mainClass} returns. It receives {@code directory} and {@code argument}. */
    public static void runMain(
            Class<?> mainClass, String heapSize, Map<String, String> environment, Path directory, String argument)
            throws IOException, InterruptedException {
        Path output = directory.resolve("child-output");
        var builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-XX:TieredStopAtLevel=1",
                        "-Xmx" + heapSize,
                        "--class-path=" + System.getProperty("java.class.path"),
                        mainClass.getName(),
                        directory.toString(),
                        argument)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment().putAll(environment);
        Process process = builder.start();
        try {
            boolean succeeded = process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS) && process.exitValue() == 0;
            assertThat(succeeded)
                    .withFailMessage("%s", Files.readString(output))
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
    }
}

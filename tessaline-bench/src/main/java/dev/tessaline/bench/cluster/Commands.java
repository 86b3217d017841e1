package dev.tessaline.bench.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Runs short-lived programs. */
public final class Commands {
    private Commands() {}

    /** Returns the path of {@code bin/tessaline}, which that script and the Maven build pass as a system property. */
    public static String getLauncher() {
        return Objects.requireNonNull(
                System.getProperty("tessaline.launcher"),
                "the system property tessaline.launcher must name bin/tessaline");
    }

    /** Returns a builder whose process merges stderr into stdout, and never rebuilds the jars that are in use. */
    public static ProcessBuilder createBuilder(List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("TESSALINE_SKIP_BUILD", "1");
        return builder;
    }

    public static String run(String... command) throws IOException, InterruptedException {
        return run(List.of(command));
    }

    public static String run(List<String> command) throws IOException, InterruptedException {
        return runWithInput(command, "");
    }

    /** Runs a program and returns its output; throws IOException if its exit code is not 0. */
    public static String runWithInput(List<String> command, String input) throws IOException, InterruptedException {
        Process process = createBuilder(command).start();
        try (Writer writer = process.outputWriter(StandardCharsets.UTF_8)) {
            writer.write(input);
        }
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("'%s' exited with code %d: %s"
                    .formatted(String.join(" ", command), process.exitValue(), output.strip()));
        }
        return output;
    }

    /** Compiles the C source {@code resourceName}, which is beside {@code owner}, and returns the path of {@code output}. */
    public static String compileResource(Class<?> owner, String resourceName, Path output, String... options)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("cc", "-O2", "-o", output.toString(), "-x", "c", "-"));
        command.addAll(List.of(options));
        try (InputStream source = Objects.requireNonNull(owner.getResourceAsStream(resourceName))) {
            runWithInput(command, new String(source.readAllBytes(), StandardCharsets.UTF_8));
        }
        return output.toString();
    }
}

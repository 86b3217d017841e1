package dev.tessaline.server.cli;

import dev.tessaline.server.config.ConfigFile;
import dev.tessaline.server.config.NodeOptions;
import dev.tessaline.server.process.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "start", description = "Run one node in the foreground.")
final class StartCommand implements Callable<Integer> {
    static final String CONFIG_DESCRIPTION =
            "File of 'name = value' lines, where name is any flag below without its dashes. Flags take precedence.";

    @Option(names = "--config", paramLabel = "FILE", description = CONFIG_DESCRIPTION)
    private @Nullable Path configFile;

    @Mixin
    private final NodeOptions options = new NodeOptions();

    @Spec
    private @Nullable CommandSpec specification;

    @Override
    public Integer call() throws IOException, InterruptedException {
        new NodeProcess(loadOptions(System.getenv())).runUntilStopped();
        return CommandLine.ExitCode.OK;
    }

    NodeOptions loadOptions(Map<String, String> environment) {
        if (configFile != null) {
            ConfigFile.applySettings(
                    configFile, Objects.requireNonNull(specification).commandLine());
        }
        options.validateSettings(environment);
        return options;
    }
}

package dev.tessaline.server.cli;

import dev.tessaline.server.config.ConfigFile;
import dev.tessaline.server.config.ProxyOptions;
import dev.tessaline.server.process.ProxyProcess;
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

@Command(name = "proxy", description = "Run a proxy for the applications on this host, in the foreground.")
final class ProxyCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", description = StartCommand.CONFIG_DESCRIPTION)
    private @Nullable Path configFile;

    @Mixin
    private final ProxyOptions options = new ProxyOptions();

    @Spec
    private @Nullable CommandSpec specification;

    @Override
    public Integer call() throws IOException, InterruptedException {
        new ProxyProcess(loadOptions(System.getenv())).runUntilStopped();
        return CommandLine.ExitCode.OK;
    }

    ProxyOptions loadOptions(Map<String, String> environment) {
        if (configFile != null) {
            ConfigFile.applySettings(
                    configFile, Objects.requireNonNull(specification).commandLine());
        }
        options.validateSettings(environment);
        return options;
    }
}

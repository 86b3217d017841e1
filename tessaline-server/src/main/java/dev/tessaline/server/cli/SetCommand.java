package dev.tessaline.server.cli;

import dev.tessaline.core.replication.EventTimeWrite;
import dev.tessaline.server.client.NodeClient;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "set", description = "Store a value durably on a majority of the key's replicas.")
final class SetCommand extends ClientCommand {
    private static final long MAX_TTL_SECONDS = (Long.MAX_VALUE - EventTimeWrite.MAX_EVENT_TIME_MILLIS) / 1000;

    @Spec
    private @Nullable CommandSpec specification;

    @Parameters(index = "0", paramLabel = "KEY")
    private String key = "";

    @Parameters(index = "1", paramLabel = "VALUE")
    private String value = "";

    private @Nullable Long ttlSeconds;

    @Option(names = "--ttl", paramLabel = "SECONDS", description = "Expire the key after this time.")
    void setTtlSeconds(long seconds) {
        if (seconds < 1 || seconds > MAX_TTL_SECONDS) {
            throw new ParameterException(
                    Objects.requireNonNull(specification).commandLine(),
                    "--ttl must be in [1, %d], got %d".formatted(MAX_TTL_SECONDS, seconds));
        }
        ttlSeconds = seconds;
    }

    @Override
    void runCommand(NodeClient client) {
        if (ttlSeconds == null) {
            client.executeCommand("SET", key, value);
        } else {
            client.executeCommand("SET", key, value, "EX", ttlSeconds);
        }
        System.out.println("OK");
    }
}

package dev.tessaline.server.resp;

import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.protocol.CommandException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Commands of Redis that Tessaline lacks. They are in the table, so that cluster clients can route them, and because
 * Redisson repeats a script without end if its command is unknown.
 */
final class UnsupportedCommands {
    private UnsupportedCommands() {}

    static List<Command> getCommands() {
        return Stream.concat(
                        Stream.of("msetnx", "rename", "renamenx")
                                .map(name -> defineCommand(name, Category.WRITE, KeyLayout.FIRST)),
                        Stream.of("eval", "evalsha", "eval_ro", "evalsha_ro", "fcall", "fcall_ro", "script")
                                .map(name -> defineCommand(name, Category.OTHER, KeyLayout.NONE)))
                .toList();
    }

    private static Command defineCommand(String name, Category category, KeyLayout keys) {
        return new Command(name, -2, category, keys, _ -> {
            throw new CommandException("ERR %s is not supported".formatted(name.toUpperCase(Locale.ROOT)));
        });
    }
}

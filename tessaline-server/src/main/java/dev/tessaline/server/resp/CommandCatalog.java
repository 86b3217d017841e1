package dev.tessaline.server.resp;

import dev.tessaline.server.resp.protocol.Reply;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** {@code COMMAND}, through which cluster clients learn where the keys of each command are. */
final class CommandCatalog {
    private final Supplier<List<Command>> commands;

    CommandCatalog(Supplier<List<Command>> commands) {
        this.commands = commands;
    }

    List<Command> getCommands() {
        Command container = Command.createContainer(
                "command",
                List.of(
                        new Command(
                                "count",
                                2,
                                request -> request.complete(
                                        Reply.ofInteger(commands.get().size()))),
                        new Command("docs", -2, request -> request.complete(Reply.ofMap(List.of()))),
                        new Command("info", -2, this::describeCommands),
                        new Command("list", 2, this::listNames)));
        return List.of(new Command("command", -1, request -> {
            if (request.getArgumentCount() == 1) {
                describeCommands(request);
            } else {
                container.handler().accept(request);
            }
        }));
    }

    private void listNames(Request request) {
        request.complete(Reply.ofArray(commands.get().stream()
                .map(command -> Reply.ofText(command.name()))
                .toList()));
    }

    private void describeCommands(Request request) {
        Map<String, Reply> descriptions = new LinkedHashMap<>();
        commands.get().forEach(command -> descriptions.put(command.name(), describeCommand(command)));
        request.completeIfFits(Reply.ofArray(
                request.getArgumentCount() <= 2
                        ? List.copyOf(descriptions.values())
                        : IntStream.range(2, request.getArgumentCount())
                                .mapToObj(index -> descriptions.getOrDefault(request.getKeyword(index), Reply.NULL))
                                .toList()));
    }

    /** The last four fields are the ACL categories, tips, key specifications and subcommands. */
    private static Reply describeCommand(Command command) {
        Reply empty = Reply.ofSet(List.of());
        return Reply.ofArray(
                Reply.ofText(command.name()),
                Reply.ofInteger(command.arity()),
                Reply.ofSet(List.of(Reply.ofStatus(getFlag(command)))),
                Reply.ofInteger(command.keys().firstIndex()),
                Reply.ofInteger(command.keys().lastIndex()),
                Reply.ofInteger(command.keys().step()),
                empty,
                empty,
                empty,
                empty);
    }

    private static String getFlag(Command command) {
        return switch (command.category()) {
            case READ -> "readonly";
            case WRITE -> "write";
            case HANDSHAKE -> "no_auth";
            case ADMIN -> "admin";
            case TRANSACTION, OTHER -> "fast";
        };
    }
}

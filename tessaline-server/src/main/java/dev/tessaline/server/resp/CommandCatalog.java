package dev.tessaline.server.resp;

import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** {@code COMMAND}, through which cluster clients learn where the keys of each command are. Its replies are encoded once. Thread-safe. */
final class CommandCatalog {
    private final Command definition = new Command("command", -1, this::runCommand);
    private final Map<String, Reply> descriptionsByName = new LinkedHashMap<>();
    private final Reply allDescriptions;
    private final Command subcommands;

    CommandCatalog(List<Command> otherCommands) {
        Stream.concat(otherCommands.stream(), Stream.of(definition))
                .forEach(command ->
                        descriptionsByName.put(command.name(), ReplyEncoder.encodeInAdvance(describeCommand(command))));
        allDescriptions = ReplyEncoder.encodeInAdvance(Reply.ofArray(List.copyOf(descriptionsByName.values())));
        Reply names = ReplyEncoder.encodeInAdvance(Reply.ofArray(
                descriptionsByName.keySet().stream().map(Reply::ofText).toList()));
        subcommands = Command.createContainer(
                "command",
                List.of(
                        new Command(
                                "count", 2, request -> request.complete(Reply.ofInteger(descriptionsByName.size()))),
                        new Command("docs", -2, request -> request.complete(Reply.ofMap(List.of()))),
                        new Command("info", -2, this::describeCommands),
                        new Command("list", 2, request -> request.complete(names))));
    }

    Command getCommand() {
        return definition;
    }

    private void runCommand(Request request) {
        if (request.getArgumentCount() == 1) {
            describeCommands(request);
        } else {
            subcommands.handler().accept(request);
        }
    }

    private void describeCommands(Request request) {
        request.completeIfFits(
                request.getArgumentCount() <= 2
                        ? allDescriptions
                        : Reply.ofArray(IntStream.range(2, request.getArgumentCount())
                                .mapToObj(
                                        index -> descriptionsByName.getOrDefault(request.getKeyword(index), Reply.NULL))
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

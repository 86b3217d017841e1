package dev.tessaline.server.resp;

import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.session.Authenticator;
import dev.tessaline.server.resp.session.ClientSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Parses the arguments with which {@code CLIENT LIST} and {@code CLIENT KILL} select connections. */
final class ClientFilters {
    private ClientFilters() {}

    /** {@code CLIENT LIST [TYPE type | ID id ...]}. */
    static Predicate<ClientSession> parseListFilter(Request request) {
        int argumentCount = request.getArgumentCount();
        if (argumentCount == 2) {
            return _ -> true;
        }
        if (argumentCount == 4 && request.getKeyword(2).equals("type")) {
            return parseType(request, 3);
        }
        if (argumentCount < 4 || !request.getKeyword(2).equals("id")) {
            throw CommandException.createSyntaxError();
        }
        Set<Long> ids = IntStream.range(3, argumentCount)
                .mapToObj(index -> request.getLong(index, "ERR Invalid client ID"))
                .collect(Collectors.toSet());
        return session -> ids.contains(session.id);
    }

    /** {@code CLIENT KILL filter value ...}. A connection must match every filter. */
    static Predicate<ClientSession> parseKillFilter(Request request, long nowNanos) {
        List<Predicate<ClientSession>> filters = new ArrayList<>();
        boolean skipsCaller = true;
        for (int index = 2; index < request.getArgumentCount(); index += 2) {
            int valueIndex = index + 1;
            switch (valueIndex < request.getArgumentCount() ? request.getKeyword(index) : "") {
                case "id" -> filters.add(parseId(request, valueIndex));
                case "addr" -> filters.add(parseRemoteAddress(request, valueIndex));
                case "laddr" -> filters.add(parseLocalAddress(request, valueIndex));
                case "user" -> filters.add(parseUser(request, valueIndex));
                case "type" -> filters.add(parseType(request, valueIndex));
                case "maxage" -> filters.add(parseMaxAge(request, valueIndex, nowNanos));
                case "skipme" -> skipsCaller = parseBoolean(request, valueIndex);
                default -> throw CommandException.createSyntaxError();
            }
        }
        if (skipsCaller) {
            long callerId = request.getSession().id;
            filters.add(session -> session.id != callerId);
        }
        return session -> filters.stream().allMatch(filter -> filter.test(session));
    }

    static Predicate<ClientSession> parseRemoteAddress(Request request, int index) {
        String address = request.getText(index);
        return session -> session.remoteAddress.equals(address);
    }

    private static Predicate<ClientSession> parseLocalAddress(Request request, int index) {
        String address = request.getText(index);
        return session -> session.localAddress.equals(address);
    }

    private static Predicate<ClientSession> parseId(Request request, int index) {
        long id = parsePositiveLong(request, index, "ERR client-id should be greater than 0");
        return session -> session.id == id;
    }

    private static Predicate<ClientSession> parseMaxAge(Request request, int index, long nowNanos) {
        long maxAgeSeconds = parsePositiveLong(request, index, "ERR maxage should be greater than 0");
        return session -> session.getAgeSeconds(nowNanos) >= maxAgeSeconds;
    }

    private static Predicate<ClientSession> parseUser(Request request, int index) {
        String user = request.getText(index);
        if (!user.equals(Authenticator.DEFAULT_USER) && !user.equals(Authenticator.ADMIN_USER)) {
            throw new CommandException("ERR No such user '%s'".formatted(user));
        }
        return session -> session.user.equals(user);
    }

    private static Predicate<ClientSession> parseType(Request request, int index) {
        return switch (request.getKeyword(index)) {
            case "normal" -> _ -> true;
            case "master", "replica", "slave", "pubsub" -> _ -> false;
            default -> throw new CommandException("ERR Unknown client type '%s'".formatted(request.getText(index)));
        };
    }

    private static boolean parseBoolean(Request request, int index) {
        return switch (request.getKeyword(index)) {
            case "yes" -> true;
            case "no" -> false;
            default -> throw CommandException.createSyntaxError();
        };
    }

    private static long parsePositiveLong(Request request, int index, String errorMessage) {
        long value = request.getLong(index, errorMessage);
        if (value < 1) {
            throw new CommandException(errorMessage);
        }
        return value;
    }
}

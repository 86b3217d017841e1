package dev.tessaline.server.resp;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.Command.Category;
import dev.tessaline.server.resp.Command.KeyLayout;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The commands that read keys. They differ only in how they format the record. */
final class ReadCommands {
    private static final long TTL_WITHOUT_KEY = -2;
    private static final long NOT_SET = -1;

    private final ServerState server;

    ReadCommands(ServerState server) {
        this.server = server;
    }

    List<Command> getCommands() {
        return List.of(
                defineSingleKeyRead("get", ReadCommands::formatValue),
                defineSingleKeyRead("getrecord", ReadCommands::formatRecord),
                defineSingleKeyRead("strlen", value -> Reply.ofInteger(value == null ? 0 : value.getValueLength())),
                defineSingleKeyRead("type", value -> Reply.ofStatus(value == null ? "none" : "string")),
                defineSingleKeyRead("ttl", value -> formatTimeToLive(value, 1000)),
                defineSingleKeyRead("pttl", value -> formatTimeToLive(value, 1)),
                defineMultiKeyRead("mget", ReadCommands::formatValue, Reply::ofArray),
                defineMultiKeyRead("exists", value -> Reply.ofInteger(value == null ? 0 : 1), KeyCommand::sumIntegers));
    }

    private static Command defineSingleKeyRead(String name, Function<@Nullable VersionedValue, Reply> formatter) {
        return new Command(
                name, 2, Category.READ, KeyLayout.FIRST, request -> readKeys(request, formatter, List::getFirst));
    }

    private static Command defineMultiKeyRead(
            String name, Function<@Nullable VersionedValue, Reply> formatter, Function<List<Reply>, Reply> combiner) {
        return new Command(name, -2, Category.READ, KeyLayout.ALL, request -> readKeys(request, formatter, combiner));
    }

    private static void readKeys(
            Request request,
            Function<@Nullable VersionedValue, Reply> formatter,
            Function<List<Reply>, Reply> combiner) {
        KeyCommand.<@Nullable VersionedValue>run(
                request,
                (service, key, _, call) -> service.get(key, call),
                value -> {
                    request.getSession().valueSizes.recordValue(value == null ? 0 : value.getValueLength());
                    return formatter.apply(value);
                },
                combiner);
    }

    private static Reply formatValue(@Nullable VersionedValue value) {
        return value == null ? Reply.NULL : Reply.ofBytes(Objects.requireNonNull(value.value()));
    }

    private static Reply formatRecord(@Nullable VersionedValue value) {
        if (value == null) {
            return Reply.NULL;
        }
        return Reply.ofArray(
                formatValue(value),
                Reply.ofInteger(
                        value.expiresAtMillis() == VersionedValue.NO_EXPIRY ? NOT_SET : value.expiresAtMillis()),
                Reply.ofInteger(Versions.getEventTimeMillis(value.version()).orElse(NOT_SET)));
    }

    private Reply formatTimeToLive(@Nullable VersionedValue value, long unitMillis) {
        if (value == null || value.expiresAtMillis() == VersionedValue.NO_EXPIRY) {
            return Reply.ofInteger(value == null ? TTL_WITHOUT_KEY : NOT_SET);
        }
        TimeBounds now = server.getClusterTime();
        if (!now.isExact()) {
            return OperationGroup.formatFailure(RequestException.createClusterTimeError());
        }
        long remainingMillis = Math.max(0, value.expiresAtMillis() - now.getEarliestMillis());
        return Reply.ofInteger((remainingMillis + unitMillis / 2) / unitMillis);
    }
}

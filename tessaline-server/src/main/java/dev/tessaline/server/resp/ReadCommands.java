package dev.tessaline.server.resp;

import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.store.Key;
import dev.tessaline.core.store.VersionedValue;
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
    private final KeyAccess keyAccess;

    ReadCommands(ServerState server, KeyAccess keyAccess) {
        this.server = server;
        this.keyAccess = keyAccess;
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
                defineMultiKeyRead(
                        "exists", value -> Reply.ofInteger(value == null ? 0 : 1), MultiKeyRequest::sumIntegers));
    }

    private Command defineSingleKeyRead(String name, Function<@Nullable VersionedValue, Reply> formatter) {
        return new Command(
                name,
                2,
                Category.READ,
                KeyLayout.FIRST,
                request -> KeyAccess.readKey(request, keyAccess.getFirstKey(request), formatter, request::complete));
    }

    private Command defineMultiKeyRead(
            String name, Function<@Nullable VersionedValue, Reply> formatter, Function<List<Reply>, Reply> combiner) {
        return new Command(name, -2, Category.READ, KeyLayout.ALL, request -> {
            List<Key> keys = keyAccess.getKeys(request, 1);
            MultiKeyRequest.KeyOperation read =
                    (keyIndex, destination) -> KeyAccess.readKey(request, keys.get(keyIndex), formatter, destination);
            new MultiKeyRequest(request, Category.READ, keys.size(), read, combiner).start();
        });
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
        long remainingMillis = Math.max(0, value.expiresAtMillis() - server.getWallTimeMillis());
        return Reply.ofInteger((remainingMillis + unitMillis / 2) / unitMillis);
    }
}

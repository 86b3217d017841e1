package dev.tessaline.server.resp;

import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.replication.Versions;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.Command.Category;
import dev.tessaline.server.resp.Command.KeyLayout;
import dev.tessaline.server.resp.ReadResults.Format;
import dev.tessaline.server.resp.ReadResults.Shape;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** The commands that read keys. They differ only in how they format the record. */
final class ReadCommands {
    static final Format GET_FORMAT = new Format(ReadCommands::formatValue, List::getFirst, Shape.VALUE);

    private static final Format MGET_FORMAT =
            new Format(ReadCommands::formatValue, Reply::ofArray, Shape.ARRAY_OF_VALUES);
    private static final Format EXISTS_FORMAT =
            new Format(record -> Reply.ofInteger(record.hasValue() ? 1 : 0), ReadCommands::sumIntegers, Shape.OTHER);
    private static final long TTL_WITHOUT_KEY = -2;
    private static final long NOT_SET = -1;

    private final ServerState server;

    ReadCommands(ServerState server) {
        this.server = server;
    }

    List<Command> getCommands() {
        return List.of(
                defineRead("get", 2, KeyLayout.FIRST, GET_FORMAT),
                defineSingleKeyRead("getrecord", ReadCommands::formatRecord),
                defineSingleKeyRead("strlen", record -> Reply.ofInteger(Math.max(0, record.getValueLength()))),
                defineSingleKeyRead("type", record -> Reply.ofStatus(record.hasValue() ? "string" : "none")),
                defineSingleKeyRead("ttl", record -> formatTimeToLive(record, 1000)),
                defineSingleKeyRead("pttl", record -> formatTimeToLive(record, 1)),
                defineRead("mget", -2, KeyLayout.ALL, MGET_FORMAT),
                defineRead("exists", -2, KeyLayout.ALL, EXISTS_FORMAT));
    }

    private static Command defineSingleKeyRead(String name, Function<RecordBuffer, Reply> formatter) {
        return defineRead(name, 2, KeyLayout.FIRST, new Format(formatter, List::getFirst, Shape.OTHER));
    }

    private static Command defineRead(String name, int arity, KeyLayout keys, Format format) {
        return new Command(name, arity, Category.READ, keys, request -> request.readKeys(format));
    }

    private static Reply sumIntegers(List<Reply> replies) {
        return Reply.ofInteger(
                replies.stream().mapToLong(reply -> ((Reply.Int) reply).value()).sum());
    }

    private static Reply formatValue(RecordBuffer record) {
        if (!record.hasValue()) {
            return Reply.NULL;
        }
        byte[] bytes = record.getValueBytes();
        return Reply.ofBytes(record.isValueShared() ? bytes : Arrays.copyOf(bytes, record.getValueLength()));
    }

    private static Reply formatRecord(RecordBuffer record) {
        if (!record.hasValue()) {
            return Reply.NULL;
        }
        long expiresAtMillis = record.getExpiresAtMillis();
        return Reply.ofArray(
                formatValue(record),
                Reply.ofInteger(expiresAtMillis == VersionedValue.NO_EXPIRY ? NOT_SET : expiresAtMillis),
                Reply.ofInteger(Versions.getEventTimeMillis(record.getVersion()).orElse(NOT_SET)));
    }

    private Reply formatTimeToLive(RecordBuffer record, long unitMillis) {
        if (!record.hasValue() || record.getExpiresAtMillis() == VersionedValue.NO_EXPIRY) {
            return Reply.ofInteger(record.hasValue() ? NOT_SET : TTL_WITHOUT_KEY);
        }
        TimeBounds now = server.getClusterTime();
        if (!now.isExact()) {
            return Reply.ofFailure(RequestException.createClusterTimeError());
        }
        long remainingMillis = Math.max(0, record.getExpiresAtMillis() - now.getEarliestMillis());
        return Reply.ofInteger((remainingMillis + unitMillis / 2) / unitMillis);
    }
}

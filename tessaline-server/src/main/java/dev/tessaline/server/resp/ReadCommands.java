package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.connection.KeyCommand;
import dev.tessaline.server.resp.connection.KeyCommand.Aggregation;
import dev.tessaline.server.resp.connection.KeyCommand.Effect;
import dev.tessaline.server.resp.connection.ReplyFormat;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;

/** The commands that read keys. They differ only in how they format the record. */
final class ReadCommands {
    private static final long TTL_WITHOUT_KEY = -2;
    private static final long NOT_SET = -1;

    private ReadCommands() {}

    static List<KeyCommand> getCommands() {
        return List.of(
                defineRead("get", ReplyFormat.VALUE),
                defineRead("getrecord", (read, _) -> formatRecord(read.getRecord())),
                defineRead(
                        "strlen",
                        (read, _) ->
                                Reply.ofInteger(Math.max(0, read.getRecord().getValueLength()))),
                defineRead("type", (read, _) -> Reply.ofStatus(read.getRecord().hasValue() ? "string" : "none")),
                defineRead("ttl", (read, _) -> formatTimeToLive(read, 1000)),
                defineRead("pttl", (read, _) -> formatTimeToLive(read, 1)),
                defineMultiKeyRead("mget", Aggregation.VALUES, ReplyFormat.VALUE),
                defineMultiKeyRead(
                        "exists",
                        Aggregation.SUM,
                        (read, _) -> Reply.ofInteger(read.getRecord().hasValue() ? 1 : 0)));
    }

    private static KeyCommand defineRead(String name, ReplyFormat format) {
        return new KeyCommand(name, 2, Effect.READ, createParser(format));
    }

    private static KeyCommand defineMultiKeyRead(String name, Aggregation aggregation, ReplyFormat format) {
        return new KeyCommand(name, -2, Effect.READ, KeyLayout.ALL, aggregation, createParser(format));
    }

    private static KeyCommand.Parser createParser(ReplyFormat format) {
        return (_, _, operation) -> {
            operation.prepareGet();
            return format;
        };
    }

    private static Reply formatRecord(RecordBuffer record) {
        if (!record.hasValue()) {
            return Reply.NULL;
        }
        long expiresAtMillis = record.getExpiresAtMillis();
        return Reply.ofArray(
                Reply.ofValue(record),
                Reply.ofInteger(expiresAtMillis == VersionedValue.NO_EXPIRY ? NOT_SET : expiresAtMillis),
                Reply.ofInteger(record.getEventTimeMillis().orElse(NOT_SET)));
    }

    private static Reply formatTimeToLive(KeyRequest read, long unitMillis) {
        RecordBuffer record = read.getRecord();
        if (!record.hasValue() || record.getExpiresAtMillis() == VersionedValue.NO_EXPIRY) {
            return Reply.ofInteger(record.hasValue() ? NOT_SET : TTL_WITHOUT_KEY);
        }
        TimeBounds now = read.getReadTime();
        if (!now.isExact()) {
            return Reply.ofFailure(RequestException.createClusterTimeError());
        }
        long remainingMillis = Math.max(0, record.getExpiresAtMillis() - now.getEarliestMillis());
        return Reply.ofInteger((remainingMillis + unitMillis / 2) / unitMillis);
    }
}

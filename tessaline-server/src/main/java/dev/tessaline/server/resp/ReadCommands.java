package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.replication.RequestException;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.core.time.TimeBounds;
import dev.tessaline.server.resp.connection.Command;
import dev.tessaline.server.resp.connection.Command.Category;
import dev.tessaline.server.resp.connection.Command.KeyLayout;
import dev.tessaline.server.resp.connection.SingleKeyCommand;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The commands that read keys. They differ only in how they format the record. */
final class ReadCommands {
    private static final long TTL_WITHOUT_KEY = -2;
    private static final long NOT_SET = -1;

    private ReadCommands() {}

    static List<Command> getCommands() {
        return List.of(
                defineSingleKeyRead("get", null),
                defineSingleKeyRead("getrecord", read -> formatRecord(read.getRecord())),
                defineSingleKeyRead(
                        "strlen",
                        read -> Reply.ofInteger(Math.max(0, read.getRecord().getValueLength()))),
                defineSingleKeyRead(
                        "type", read -> Reply.ofStatus(read.getRecord().hasValue() ? "string" : "none")),
                defineSingleKeyRead("ttl", read -> formatTimeToLive(read, 1000)),
                defineSingleKeyRead("pttl", read -> formatTimeToLive(read, 1)),
                new Command("mget", -2, Category.READ, KeyLayout.ALL, request -> request.readKeys(true)),
                new Command("exists", -2, Category.READ, KeyLayout.ALL, request -> request.readKeys(false)));
    }

    private static Command defineSingleKeyRead(String name, @Nullable Function<KeyRequest, Reply> formatter) {
        return new Command(
                name, 2, Category.READ, KeyLayout.FIRST, request -> SingleKeyCommand.read(request, formatter));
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

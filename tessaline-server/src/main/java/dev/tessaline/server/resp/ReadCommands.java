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
import dev.tessaline.server.resp.connection.PartialReadFormat;
import dev.tessaline.server.resp.connection.ReplyFormat;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.protocol.Reply;
import java.util.Arrays;
import java.util.List;

/** The commands that read strings, or keys of any type. They differ only in how they format the record. */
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
                        (read, _) -> read.getRecord().isHash()
                                ? Reply.WRONG_TYPE
                                : Reply.ofInteger(Math.max(0, read.getRecord().getValueLength()))),
                KeyCommand.defineRead("getrange", 4, ReadCommands::parseRange),
                KeyCommand.defineRead("substr", 4, ReadCommands::parseRange),
                defineHeaderRead("type", (read, _) -> formatType(read.getRecord())),
                defineHeaderRead("ttl", (read, _) -> formatTimeToLive(read, 1000)),
                defineHeaderRead("pttl", (read, _) -> formatTimeToLive(read, 1)),
                defineHeaderRead("expiretime", (read, _) -> formatExpiry(read.getRecord(), 0, 1000)),
                defineHeaderRead("pexpiretime", (read, _) -> formatExpiry(read.getRecord(), 0, 1)),
                defineMultiKeyRead("mget", Aggregation.VALUES, (read, _) -> Reply.ofValue(read.getRecord())),
                defineMultiKeyRead(
                        "exists",
                        Aggregation.SUM,
                        new PartialReadFormat(
                                List.of(),
                                (read, _) -> Reply.ofInteger(read.getRecord().hasValue() ? 1 : 0))));
    }

    private static KeyCommand defineRead(String name, ReplyFormat format) {
        return new KeyCommand(name, 2, Effect.READ, createParser(format));
    }

    private static KeyCommand defineHeaderRead(String name, ReplyFormat format) {
        return defineRead(name, new PartialReadFormat(List.of(), format));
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

    private static ReplyFormat parseRange(Request request) {
        long firstIndex = request.getLong(2);
        long lastIndex = request.getLong(3);
        return (read, _) -> formatRange(read.getRecord(), firstIndex, lastIndex);
    }

    /** A negative index counts from the end. As in Redis 7, one before the start stands for the first byte. */
    private static Reply formatRange(RecordBuffer record, long firstIndex, long lastIndex) {
        if (record.isHash()) {
            return Reply.WRONG_TYPE;
        }
        int length = Math.max(0, record.getValueLength());
        long start = Math.max(0, firstIndex < 0 ? firstIndex + length : firstIndex);
        long end = Math.min(length - 1L, Math.max(0, lastIndex < 0 ? lastIndex + length : lastIndex)) + 1;
        boolean empty = start >= end || (firstIndex < 0 && firstIndex > lastIndex);
        return Reply.ofBytes(empty ? new byte[0] : Arrays.copyOfRange(record.getValueBytes(), (int) start, (int) end));
    }

    private static Reply formatType(RecordBuffer record) {
        return Reply.ofStatus(record.isHash() ? "hash" : record.hasValue() ? "string" : "none");
    }

    private static Reply formatRecord(RecordBuffer record) {
        if (!record.hasValue()) {
            return Reply.NULL;
        }
        long expiresAtMillis = record.getExpiresAtMillis();
        return Reply.ofArray(
                record.isHash() ? HashReadCommands.formatFieldRecords(record) : Reply.ofValue(record),
                Reply.ofInteger(expiresAtMillis == VersionedValue.NO_EXPIRY ? NOT_SET : expiresAtMillis),
                Reply.ofInteger(record.getEventTimeMillis().orElse(NOT_SET)));
    }

    private static Reply formatTimeToLive(KeyRequest read, long unitMillis) {
        RecordBuffer record = read.getRecord();
        TimeBounds now = read.getReadTime();
        return record.hasValue() && record.getExpiresAtMillis() != VersionedValue.NO_EXPIRY && !now.isExact()
                ? Reply.ofFailure(RequestException.createClusterTimeError())
                : formatExpiry(record, now.getEarliestMillis(), unitMillis);
    }

    /** Returns the time from {@code originMillis} until the expiry, rounded to the nearest unit. */
    private static Reply formatExpiry(RecordBuffer record, long originMillis, long unitMillis) {
        if (!record.hasValue() || record.getExpiresAtMillis() == VersionedValue.NO_EXPIRY) {
            return Reply.ofInteger(record.hasValue() ? NOT_SET : TTL_WITHOUT_KEY);
        }
        long remainingMillis = Math.max(0, record.getExpiresAtMillis() - originMillis);
        return Reply.ofInteger(Long.divideUnsigned(remainingMillis + unitMillis / 2, unitMillis));
    }
}

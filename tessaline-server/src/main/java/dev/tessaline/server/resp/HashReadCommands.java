package dev.tessaline.server.resp;

import dev.tessaline.core.replication.KeyRequest;
import dev.tessaline.core.store.HashFields;
import dev.tessaline.core.store.HashFields.Field;
import dev.tessaline.core.store.RecordBuffer;
import dev.tessaline.core.store.VersionedValue;
import dev.tessaline.server.resp.connection.KeyCommand;
import dev.tessaline.server.resp.connection.PartialReadFormat;
import dev.tessaline.server.resp.connection.ReplyFormat;
import dev.tessaline.server.resp.connection.Request;
import dev.tessaline.server.resp.protocol.CommandException;
import dev.tessaline.server.resp.protocol.Reply;
import dev.tessaline.server.resp.protocol.ReplyEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The commands that read the fields of a hash. Each is a GET of the whole record. */
final class HashReadCommands {
    private record RepeatingFormat(int elementCount, ReplyFormat format) implements ReplyFormat {
        @Override
        public int getRepeatedElementCount() {
            return elementCount;
        }

        @Override
        public Reply formatReply(KeyRequest operation, boolean keyExisted) {
            return format.formatReply(operation, keyExisted);
        }
    }

    private HashReadCommands() {}

    static List<KeyCommand> getCommands() {
        return List.of(
                defineFieldRead("hget", Reply::ofNullable),
                defineFieldRead("hexists", value -> Reply.ofInteger(value == null ? 0 : 1)),
                defineFieldRead("hstrlen", value -> Reply.ofInteger(value == null ? 0 : value.length)),
                defineRead("hlen", 2, _ -> hash -> Reply.ofInteger(hash.getFieldCount())),
                defineRead("hkeys", 2, _ -> hash -> formatEach(hash.getFields(), Field::name)),
                defineRead("hvals", 2, _ -> hash -> formatEach(hash.getFields(), Field::value)),
                defineRead("hgetall", 2, _ -> hash -> formatPairs(Reply.AggregateType.MAP, hash.getFields())),
                KeyCommand.defineRead("hmget", -3, HashReadCommands::parseMultipleGet),
                defineRead("hscan", -3, HashReadCommands::parseScan),
                KeyCommand.defineRead("hrandfield", -2, HashReadCommands::parseRandomFormat));
    }

    /** Returns the arguments that follow the key. */
    static List<byte[]> parseNames(Request request) {
        return IntStream.range(2, request.getArgumentCount())
                .mapToObj(request::getBytes)
                .toList();
    }

    /** Returns {@code [name, value, event_time_ms or -1]} for each field of the hash in {@code record}. */
    static Reply formatFieldRecords(RecordBuffer record) {
        return Reply.ofArray(readHash(record).getFields().stream()
                .map(field -> Reply.ofArray(
                        Reply.ofBytes(field.name()),
                        Reply.ofBytes(field.value()),
                        Reply.ofInteger(field.eventTimeMillis())))
                .toList());
    }

    /** A key without a value counts as an empty hash. */
    private static KeyCommand defineRead(
            String name, int arity, Function<Request, Function<HashFields, Reply>> parser) {
        return KeyCommand.defineRead(name, arity, request -> createFormat(parser.apply(request)));
    }

    private static ReplyFormat createFormat(Function<HashFields, Reply> format) {
        return (read, _) ->
                read.getRecord().isString() ? Reply.WRONG_TYPE : limitSize(format.apply(readHash(read.getRecord())));
    }

    private static KeyCommand defineFieldRead(String name, Function<byte @Nullable [], Reply> format) {
        return KeyCommand.defineRead(name, 3, request -> {
            byte[] fieldName = request.getBytes(2);
            return new PartialReadFormat(
                    List.of(fieldName), createFormat(hash -> format.apply(hash.findValue(fieldName))));
        });
    }

    /** The value of a partial read is empty if it has found no field. */
    private static HashFields readHash(RecordBuffer record) {
        return record.getValueLength() > 0
                ? HashFields.fromBytes(record.getValueBytes(), record.getValueLength())
                : new HashFields(HashFields.NO_TIME);
    }

    /** Only a reply that repeats a field can exceed the limit. */
    private static Reply limitSize(Reply reply) {
        return ReplyEncoder.getMaxSizeBytes(reply) <= VersionedValue.MAX_VALUE_BYTES
                ? reply
                : Reply.ofError("ERR reply must be at most %d bytes; split the command"
                        .formatted(VersionedValue.MAX_VALUE_BYTES));
    }

    private static ReplyFormat parseMultipleGet(Request request) {
        List<byte[]> names = parseNames(request);
        return new PartialReadFormat(
                names,
                createFormat(hash -> Reply.ofArray(names.stream()
                        .map(name -> Reply.ofNullable(hash.findValue(name)))
                        .toList())));
    }

    /** The first page has all fields, as it has in Redis for a small hash. */
    private static Function<HashFields, Reply> parseScan(Request request) {
        GlobPattern parsedPattern = ScanOptions.parseOptions(request, 2, false).pattern();
        return hash -> {
            // The command outlives this call, so it must not keep the automaton.
            GlobPattern pattern = parsedPattern == null ? null : parsedPattern.createCopy();
            return Reply.ofArray(
                    Reply.ofText("0"),
                    formatPairs(
                            Reply.AggregateType.ARRAY,
                            hash.getFields().stream()
                                    .filter(field -> pattern == null || pattern.matches(field.name()))
                                    .toList()));
        };
    }

    private static ReplyFormat parseRandomFormat(Request request) {
        ReplyFormat format = createFormat(parseRandomField(request));
        long count = request.getArgumentCount() > 2 ? request.getLong(2) : 0;
        return count >= 0 ? format : new RepeatingFormat((int) -count * (request.getArgumentCount() - 2), format);
    }

    private static Function<HashFields, Reply> parseRandomField(Request request) {
        if (request.getArgumentCount() == 2) {
            return hash -> hash.isEmpty()
                    ? Reply.NULL
                    : Reply.ofBytes(chooseFields(hash, -1).getFirst().name());
        }
        long count = request.getLong(2);
        boolean withValues =
                request.getArgumentCount() == 4 && request.getKeyword(3).equals("withvalues");
        if (request.getArgumentCount() > 3 && !withValues) {
            throw CommandException.createSyntaxError();
        }
        if (count < -HashFields.MAX_FIELD_COUNT) {
            throw new CommandException(
                    "ERR count must be at least %d, got %d".formatted(-HashFields.MAX_FIELD_COUNT, count));
        }
        if (!withValues) {
            return hash -> formatEach(chooseFields(hash, count), Field::name);
        }
        if (!request.getSession().resp3) {
            return hash -> formatPairs(Reply.AggregateType.ARRAY, chooseFields(hash, count));
        }
        return hash -> Reply.ofArray(chooseFields(hash, count).stream()
                .map(field -> formatPairs(Reply.AggregateType.ARRAY, List.of(field)))
                .toList());
    }

    /** A negative {@code count} allows repetitions. */
    private static List<Field> chooseFields(HashFields hash, long count) {
        List<Field> fields = new ArrayList<>(hash.getFields());
        if (count >= fields.size() || fields.isEmpty()) {
            return fields;
        }
        if (count < 0) {
            return ThreadLocalRandom.current()
                    .ints(-count, 0, fields.size())
                    .mapToObj(fields::get)
                    .toList();
        }
        Collections.shuffle(fields, ThreadLocalRandom.current());
        return fields.subList(0, (int) count);
    }

    private static Reply formatEach(List<Field> fields, Function<Field, byte[]> part) {
        return Reply.ofArray(fields.stream().map(part).map(Reply::ofBytes).toList());
    }

    private static Reply formatPairs(Reply.AggregateType type, List<Field> fields) {
        return new Reply.Aggregate(
                type,
                fields.stream()
                        .flatMap(field -> Stream.of(Reply.ofBytes(field.name()), Reply.ofBytes(field.value())))
                        .toList());
    }
}

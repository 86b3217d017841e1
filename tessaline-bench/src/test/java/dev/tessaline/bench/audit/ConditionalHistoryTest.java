package dev.tessaline.bench.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyReply;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A call is written as {@code START END COMMAND [OPERAND [TIME or EXPECTED]] = REPLY}, in milliseconds. Calls with the
 * same start form a pipeline. {@code G} stands for the nine zeros of a value that a SET writes, and {@code g} for eight.
 */
class ConditionalHistoryTest {
    private static final String KEY = ValueNames.TEXT_KEY_PREFIX + "key";
    private static final long MAX_SKEW_MILLIS = 10;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1 9 INCRBY 1 = 2; 2 8 INCRBY 1 = 1; 10 11 GET = 2",
                "1 2 INCRBY 1 = UNCERTAIN; 3 4 INCRBY 1 = 1; 5 6 GET = 2",
                "1 9 NX 7G = nil; 2 8 NX 8G = OK; 10 11 IFEQ 9G 8G = OK; 12 13 SWAP 6G = 9G",
                "1 2 SET 7G = UNCERTAIN; 3 9 DEL = 0; 4 9 DEL = 1; 10 11 GET = nil",
                "1 2 SET 7G = OK; 3 4 APPEND ,a = 12; 5 6 INCRBY 1 = NOT_AN_INTEGER; 7 8 GET = 7G,a",
                "1 2 SET 7G 50 = OK; 3 4 INCRBY 1 = 7g1; 70 71 INCRBY 1 = 1; 72 73 NX 8G = nil",
                "1 2 SETNEWER 7G 200 = OK; 3 4 DEL = 1; 5 6 SETNEWER 8G 100 = OK; 7 8 DEL = 0",
                "1 2 SETNEWER 7G 200 = UNCERTAIN; 3 4 SET 9G = OK; 5 6 SETNEWER 8G 100 = OK; 7 8 GET = 9G",
            })
    void bothChecksAcceptLegalHistory(String history) {
        List<Call> calls = parseHistory(history);
        assertThat(ReplyCheck.findViolation(calls)).isEmpty();
        assertThat(OrderSearch.findViolation(OriginHistory.reduceCalls(calls), MAX_SKEW_MILLIS))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1 2 SET 7G = OK; 3 9 DEL = 1; 4 9 DEL = 1",
                "1 2 SET 7G = OK; 3 9 DEL = 0; 4 9 DEL = 0",
                "1 2 SET 7G = OK; 3 4 DEL = 2",
                "1 2 INCRBY 1 = UNCERTAIN; 3 4 GET = 2",
                "1 2 INCRBY 1 = NOQUORUM; 3 4 GET = 1",
                "1 2 INCRBY 1 = 2; 1 2 INCRBY 1 = 1",
                "1 2 NX 7G = nil",
                "1 2 SET 7G = OK; 3 4 APPEND ,a = 2",
                "1 2 SETNEWER 7G 200 = OK; 3 4 DEL = 0",
                "1 2 SETNEWER 7G 200 = OK; 3 4 DEL = 1; 5 6 SETNEWER 8G 100 = OK; 7 8 DEL = 1",
            })
    void replyCheckRejectsWrongReply(String history) {
        assertThat(ReplyCheck.findViolation(parseHistory(history))).isPresent();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1 2 SET 7G 50 = OK; 3 4 NX 8G = OK",
                "1 2 SET 7G 50 = OK; 3 4 DEL = 0",
                "1 2 SET 7G 50 = OK; 3 4 INCRBY 1 = 1",
                "1 2 SET 7G 50 = OK; 3 4 INCRBY 1 = 7g1; 70 71 INCRBY 1 = 7g2",
                "1 2 SET 7G 50 = OK; 70 71 IFEQ 8G 7G = OK",
                "1 2 SET 7G 50 = OK; 70 71 SWAP 8G = 7G",
                "1 9 SETNEWER 7G 200 = OK; 2 9 SETNEWER 8G 100 = OK; 10 11 INCRBY 1 = 8g1",
            })
    void orderSearchRejectsWrongTime(String history) {
        assertThat(OrderSearch.findViolation(OriginHistory.reduceCalls(parseHistory(history)), MAX_SKEW_MILLIS))
                .isPresent();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "DUPLICATE_INCREMENT       | 1 9 INCRBY 1 = 1; 2 9 INCRBY 1 = 2",
                "LOST_INCREMENT            | 1 2 SET 7G = OK; 3 4 INCRBY 1 = 7g1; 5 6 GET = 7g1",
                "REFUSED_INCREMENT_APPLIED | 1 2 INCRBY 1 = 1; 3 4 GET = 1",
                "REPEATED_APPEND           | 1 2 APPEND ,a = UNCERTAIN; 3 4 GET = ,a",
                "SECOND_NX_WINNER          | 1 9 NX 7G = OK; 2 9 NX 8G = nil",
                "SECOND_IFEQ_WINNER        | 1 2 SET 7G = OK; 3 9 IFEQ 8G 7G = OK; 4 9 IFEQ 9G 7G = nil",
                "WRONG_DELETE_COUNT        | 1 2 SET 7G = OK; 3 4 DEL = 1",
            })
    void replyCheckDetectsMutation(ReplyMutation mutation, String history) {
        List<Call> calls = parseHistory(history);
        assertThat(ReplyCheck.findViolation(calls)).isEmpty();
        assertThat(ReplyCheck.findViolation(mutation.applyTo(calls).orElseThrow()))
                .isPresent();
    }

    @Test
    void countOfSeveralKeysAppliesToEachOnlyIfAllOrNoneHadValue() {
        DataCommand delete = DataCommand.createDelete(List.of("a", "b"));
        Access access = delete.accesses().getFirst();
        assertThat(ReplyDecoder.decodeWriteReply(delete, access, "0")).isEqualTo(new KeyReply.Numeric(0));
        assertThat(ReplyDecoder.decodeWriteReply(delete, access, "1")).isNull();
        assertThat(ReplyDecoder.decodeWriteReply(delete, access, "2")).isEqualTo(new KeyReply.Numeric(1));
    }

    private static List<Call> parseHistory(String history) {
        String expanded = history.replaceAll("(?<=\\d)G", "000000000").replace("g", "00000000");
        return Arrays.stream(expanded.split("; ", -1))
                .map(ConditionalHistoryTest::parseCall)
                .toList();
    }

    private static Call parseCall(String text) {
        String[] sides = text.split(" = ", -1);
        String[] fields = sides[0].split(" ", -1);
        DataCommand command = parseCommand(fields);
        Object reply = parseReply(fields[2], sides[1]);
        String result = ReplyDecoder.decodeResult(command, reply);
        Access access = command.accesses().getFirst();
        KeyReply keyReply = null;
        if (fields[2].equals("GET")) {
            String name = ValueNames.getName(KEY, (byte[]) reply);
            access = Access.createRead(KEY, ValueNames.getOriginDigest(name));
            keyReply = new KeyReply.Value(name);
        } else if (result.equals(Call.OK)) {
            keyReply = ReplyDecoder.decodeWriteReply(command, access, reply);
        }
        long startMicros = Long.parseLong(fields[0]) * 1000;
        long endMicros = Long.parseLong(fields[1]) * 1000;
        return new Call(access, command.name(), "node", startMicros, startMicros, endMicros, result, keyReply);
    }

    private static DataCommand parseCommand(String[] fields) {
        return switch (fields[2]) {
            case "GET" -> DataCommand.createGet(List.of(KEY));
            case "DEL" -> DataCommand.createDelete(List.of(KEY));
            case "INCRBY" -> DataCommand.createUpdate(KEY, KeyCommand.createIncrement(Long.parseLong(fields[3])));
            case "APPEND" -> DataCommand.createUpdate(KEY, KeyCommand.createAppend(fields[3]));
            case "SETNEWER" ->
                DataCommand.createTextReport(KEY, KeyCommand.createSet(fields[3]), Long.parseLong(fields[4]));
            case "NX" -> createSet(KeyCommand.createSet(fields[3]).withNx(), Access.NO_TIME);
            case "IFEQ" -> createSet(KeyCommand.createSet(fields[3]).withIfEq(fields[4]), Access.NO_TIME);
            case "SWAP" -> createSet(KeyCommand.createSet(fields[3]).withGet(), Access.NO_TIME);
            default ->
                createSet(
                        KeyCommand.createSet(fields[3]),
                        fields.length > 4 ? Long.parseLong(fields[4]) : Access.NO_TIME);
        };
    }

    private static DataCommand createSet(KeyCommand set, long expiresAtMillis) {
        return DataCommand.createConditionalSet(KEY, set.operand().getBytes(US_ASCII), set, expiresAtMillis);
    }

    private static @Nullable Object parseReply(String command, String text) {
        return switch (text) {
            case "nil" -> null;
            case "UNCERTAIN", "NOQUORUM", "NOT_AN_INTEGER" -> new BlockingConnection.ErrorReply(text);
            default -> command.equals("GET") || command.equals("SWAP") ? text.getBytes(US_ASCII) : text;
        };
    }
}

package dev.tessaline.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A call is written as {@code START END COMMAND VALUE RESULT [TIME]}, in milliseconds. Value 0 is no value and 1 is any
 * value. Calls with the same start form a pipeline.
 */
class OrderSearchTest {
    private static final long MAX_SKEW_MILLIS = 10;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1 9 SET 7 OK; 2 3 GET 0 OK; 4 5 GET 7 OK",
                "1 9 SET 7 OK; 2 9 SET 8 OK; 3 4 GET 8 OK; 10 11 GET 7 OK",
                "1 2 SET 7 UNCERTAIN; 3 4 SET 8 OK; 5 6 GET 8 OK; 7 8 GET 7 OK",
                "1 2 SET 0 DISCONNECTED; 3 4 SET 8 OK; 5 6 GET 0 OK",
                "1 2 SET 7 OK; 3 9 GET 1 OK; 4 5 SET 0 OK",
                "1 2 SETNEWER 7 OK 200; 3 4 SETNEWER 8 OK 100; 5 6 GET 7 OK; 7 8 SET 9 OK; 9 10 GET 9 OK",
                "1 2 SET 7 OK 50; 55 56 GET 7 OK",
                "1 2 SET 7 OK 50; 45 46 GET 0 OK",
            })
    void acceptsLegalHistory(String history) {
        assertThat(OrderSearch.findViolation(parseHistory(history), MAX_SKEW_MILLIS))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1 2 GET 7 OK",
                "3 4 SET 7 UNCERTAIN; 1 2 GET 7 OK",
                "1 9 SET 7 OK; 2 3 GET 7 OK; 4 5 GET 0 OK",
                "1 2 SET 7 UNCERTAIN; 3 4 GET 7 OK; 5 6 GET 0 OK",
                "1 2 SET 7 OK; 3 4 SET 0 OVERLOADED; 5 6 GET 0 OK",
                "1 2 SET 0 UNCERTAIN; 3 4 SET 7 OK; 5 6 GET 0 OK; 7 8 SET 8 OK; 9 10 GET 0 OK",
                "1 2 SET 7 OK; 1 3 GET 0 OK",
                "1 2 SET 7 OK; 3 4 SET 0 OK; 5 9 GET 1 OK",
                "1 2 SETNEWER 7 OK 200; 3 4 SETNEWER 8 OK 100; 5 6 GET 8 OK",
                "1 2 SET 7 OK 50; 30 31 GET 0 OK",
                "1 2 SET 7 OK 50; 70 71 GET 7 OK",
                "1 2 SET 7 OK 50; 45 46 GET 0 OK; 47 48 GET 7 OK",
            })
    void rejectsLastCall(String history) {
        List<Call> calls = parseHistory(history);
        assertThat(OrderSearch.findViolation(calls, MAX_SKEW_MILLIS)).contains(calls.getLast());
    }

    @ParameterizedTest
    @EnumSource
    void detectsMutation(HistoryMutation mutation) {
        List<Call> calls = parseHistory(
                mutation == HistoryMutation.RESURRECTED_KEY
                        ? "1 2 SET 7 OK; 3 4 SET 0 OK; 5 6 GET 0 OK"
                        : "1 2 SET 7 OK; 3 4 SET 8 OK; 3 4 SET 9 OK; 5 6 GET 9 OK");
        assertThat(OrderSearch.findViolation(calls, 0)).isEmpty();
        assertThat(OrderSearch.findViolation(mutation.applyTo(calls).orElseThrow(), 0))
                .isPresent();
    }

    private static List<Call> parseHistory(String history) {
        return Arrays.stream(history.split("; ", -1))
                .map(OrderSearchTest::parseCall)
                .toList();
    }

    private static Call parseCall(String text) {
        String[] fields = text.split(" ", -1);
        long startMicros = Long.parseLong(fields[0]) * 1000;
        long digest = Long.parseLong(fields[3]);
        long time = fields.length > 5 ? Long.parseLong(fields[5]) : Access.NO_TIME;
        Access access = switch (fields[2]) {
            case "GET" -> Access.createRead("key", digest);
            case "SET" -> new Access("key", Access.Type.WRITE, digest, time, Access.NO_TIME);
            default -> new Access("key", Access.Type.REPORT, digest, Access.NO_TIME, time);
        };
        return new Call(
                access, fields[2], "node", startMicros, startMicros, Long.parseLong(fields[1]) * 1000, fields[4]);
    }
}

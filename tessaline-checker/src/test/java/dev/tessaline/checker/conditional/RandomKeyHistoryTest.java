package dev.tessaline.checker.conditional;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RandomKeyHistoryTest {
    private static final int SMALL_HISTORY_COUNT = Integer.getInteger("checker.historyCount", 10_000);

    @Test
    void agreesWithAnExhaustiveSearchOnSmallHistories() {
        List<KeyCommand.Type> types = Stream.concat(
                        Stream.of(KeyCommand.Type.values()),
                        Stream.of(KeyCommand.Type.SET, KeyCommand.Type.SET, KeyCommand.Type.GET))
                .toList();
        int violationCount = 0;
        for (int seed = 0; seed < SMALL_HISTORY_COUNT; seed++) {
            var clients = new RandomClients(
                    seed, new RandomClients.Settings(types, 2 + seed % 3, 8, seed % 2 == 0, seed % 5 * 0.1, 0.25));
            boolean expected = canExtendOrder(new ArrayList<>(), clients.calls);
            violationCount += expected ? 0 : 1;
            assertThat(clients.history.checkLinearizability().kind())
                    .as("seed %d: %s", seed, clients.calls)
                    .isEqualTo(expected ? Verdict.Kind.LINEARIZABLE : Verdict.Kind.NOT_LINEARIZABLE);
        }
        assertThat(violationCount).isBetween(SMALL_HISTORY_COUNT / 20, SMALL_HISTORY_COUNT / 2);
    }

    @ParameterizedTest
    @CsvSource({
        "INCRBY INCRBY GET, 64, 20000",
        "APPEND APPEND GET, 64, 2000",
        "SET SET GET, 32, 10000",
        "SET SET DEL GET, 32, 10000",
        "SET SET SET GET GET DEL EXISTS INCRBY APPEND, 8, 10000",
        "SET SET SET GET GET DEL EXISTS INCRBY APPEND, 32, 10000"
    })
    void acceptsLongConcurrentHistories(String typeNames, int clientCount, int callCount) {
        List<KeyCommand.Type> types =
                Stream.of(typeNames.split(" ")).map(KeyCommand.Type::valueOf).toList();
        var clients = new RandomClients(1, new RandomClients.Settings(types, clientCount, callCount, true, 0.01, 0));
        Verdict verdict = clients.history.checkLinearizability();
        assertThat(verdict.kind()).as(verdict.description()).isEqualTo(Verdict.Kind.LINEARIZABLE);
    }

    /** Tries every call after {@code order}, in which null stands for an expiry. */
    private static boolean canExtendOrder(List<KeyCall> order, List<KeyCall> calls) {
        KeySpecification key = new KeySpecification();
        for (KeyCall call : order) {
            if (call == null ? !key.tryExpire() : !matchesReply(call, key.executeCommand(call.command))) {
                return false;
            }
        }
        List<KeyCall> remaining =
                calls.stream().filter(call -> !order.contains(call)).toList();
        if (remaining.stream().noneMatch(KeyCall::isRequired)) {
            return true;
        }
        List<KeyCall> candidates = new ArrayList<>(remaining);
        candidates.removeIf(call -> call.isExcluded()
                || order.stream().anyMatch(earlier -> earlier != null && earlier.callTick > call.replyTick)
                || remaining.stream()
                        .anyMatch(other -> other.isRequired()
                                && (other.replyTick < call.callTick || other == call.findPredecessor())));
        candidates.add(null);
        for (KeyCall candidate : candidates) {
            order.add(candidate);
            if (canExtendOrder(order, calls)) {
                return true;
            }
            order.removeLast();
        }
        return false;
    }

    private static boolean matchesReply(KeyCall call, KeyReply reply) {
        return call.reply == null || call.reply instanceof KeyReply.Acknowledgement || call.reply.equals(reply);
    }
}

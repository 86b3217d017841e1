package dev.tessaline.bench.audit;

import dev.tessaline.checker.conditional.KeyCommand;
import dev.tessaline.checker.conditional.KeyReply;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks a finished {@link Recording}, prints its counts, and adds the violations to it. */
final class Verdict {
    private static final int MAX_PRINTED_VIOLATIONS = 10;
    private static final int KEYS_PER_MUTATION = 200;

    /** RESETEVENTTIME lowers no floor that is closer to cluster time. */
    private static final long MIN_WRONG_FLOOR_LEAD_MILLIS = 4000;

    /** How far the time of a SET may be ahead of cluster time. */
    private static final long MAX_WRITE_LEAD_MILLIS = 2500;

    /** Returns a description of the violation in the calls of one key. */
    private interface Check extends Function<List<Call>, Optional<String>> {}

    private record KeyViolation(String key, String description) {}

    private Verdict() {}

    /** Returns the number of keys that each mutation was applied to. */
    static Map<Enum<?>, Integer> checkRecording(Recording recording, long maxSkewMillis) {
        List<Call> calls = recording.getCalls();
        countResults(calls).forEach((command, results) -> System.out.printf("%-14s %s%n", command, results));
        rejectCalls(
                recording,
                "undocumented error",
                call -> !call.isSuccessful()
                        && !call.isRefused()
                        && !call.isUncertain()
                        && !recording.isPermittedFloorError(call));
        rejectCalls(
                recording,
                "a reset of a correct floor",
                call -> call.command().equals("RESETEVENTTIME")
                        && 2 * maxSkewMillis < MIN_WRONG_FLOOR_LEAD_MILLIS
                        && KeyReply.ofBoolean(true).equals(call.reply()));
        Collection<List<Call>> histories = calls.stream()
                .collect(Collectors.groupingBy(call -> call.access().key()))
                .values();
        Check orderCheck =
                origins -> OrderSearch.findViolation(origins, maxSkewMillis).map(call -> "no order explains " + call);
        List<KeyViolation> violations = findViolations(
                histories,
                history -> ReplyCheck.findViolation(history)
                        .or(() -> orderCheck.apply(OriginHistory.reduceCalls(history))));
        System.out.printf(
                "%d calls on %d keys; %d keys have no legal order%n",
                calls.size(), histories.size(), violations.size());
        violations.stream()
                .collect(Collectors.groupingBy(
                        violation -> violation.key().replaceAll("\\d+$", "*"), Collectors.counting()))
                .forEach((pattern, keyCount) -> System.out.printf("%d of them match %s%n", keyCount, pattern));
        violations.stream()
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(violation -> recording.addViolation(violation.description()));
        checkHashKeys(recording, maxSkewMillis);

        Map<Enum<?>, Integer> mutatedCounts = new HashMap<>();
        for (HistoryMutation mutation : HistoryMutation.values()) {
            Stream<List<Call>> mutated = histories.stream()
                    .map(OriginHistory::reduceCalls)
                    .filter(origins -> !origins.isEmpty())
                    .flatMap(origins -> mutation.applyTo(origins).stream());
            mutatedCounts.put(mutation, checkDetection(recording, mutation, mutated, orderCheck));
        }
        for (ReplyMutation mutation : ReplyMutation.values()) {
            Stream<List<Call>> mutated = histories.stream().flatMap(history -> mutation.applyTo(history).stream());
            mutatedCounts.put(mutation, checkDetection(recording, mutation, mutated, ReplyCheck::findViolation));
        }
        return mutatedCounts;
    }

    static void checkRefusalCodes(Recording recording) {
        rejectCalls(recording, "a refusal that clients resend", Call::isResentByClients);
    }

    /** Returns the number of calls by command and result. */
    static Map<String, Map<String, Long>> countResults(List<Call> calls) {
        Map<String, Map<String, Long>> counts = new TreeMap<>();
        for (Call call : calls) {
            counts.computeIfAbsent(describeCommand(call), _ -> new TreeMap<>()).merge(call.result(), 1L, Long::sum);
        }
        return counts;
    }

    private static void checkHashKeys(Recording recording, long maxSkewMillis) {
        HashKeys hashKeys = recording.getHashKeys();
        hashKeys.getResultCounts()
                .forEach((command, results) -> System.out.printf("hash %-14s %s%n", command, results));
        if (2 * maxSkewMillis < MIN_WRONG_FLOOR_LEAD_MILLIS
                && hashKeys.getResultCounts().values().stream()
                        .anyMatch(results -> results.containsKey(Call.WRONG_FLOOR))) {
            recording.addViolation("a report of a hash key was refused although its floor is correct");
        }
        List<String> violations = hashKeys.getKeys().parallelStream()
                .flatMap(key -> Stream.of(key.history()
                                .checkLinearizability(
                                        maxSkewMillis + MAX_WRITE_LEAD_MILLIS, hashKeys.includesUpgrade()))
                        .filter(verdict -> !verdict.isLinearizable())
                        .map(verdict ->
                                "key %s is %s: %s".formatted(key.name(), verdict.kind(), verdict.description())))
                .toList();
        System.out.printf(
                "%d of %d hash keys have no legal order%n",
                violations.size(), hashKeys.getKeys().size());
        violations.stream().limit(MAX_PRINTED_VIOLATIONS).forEach(recording::addViolation);
    }

    private static void rejectCalls(Recording recording, String reason, Predicate<Call> isRejected) {
        recording.getCalls().stream()
                .filter(isRejected)
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(call -> recording.addViolation(reason + ": " + call));
    }

    private static int checkDetection(
            Recording recording, Enum<?> mutation, Stream<List<Call>> histories, Check check) {
        List<List<Call>> mutated = histories.limit(KEYS_PER_MUTATION).toList();
        int detectedCount = findViolations(mutated, check).size();
        System.out.printf("Mutated with %s: %d of %d keys detected%n", mutation, detectedCount, mutated.size());
        if (detectedCount < mutated.size()) {
            recording.addViolation("the checker accepted a record that was mutated with " + mutation);
        }
        return mutated.size();
    }

    private static List<KeyViolation> findViolations(Collection<List<Call>> histories, Check check) {
        return histories.parallelStream()
                .flatMap(history -> check
                        .apply(history)
                        .map(description ->
                                new KeyViolation(history.getFirst().access().key(), description))
                        .stream())
                .toList();
    }

    private static String describeCommand(Call call) {
        KeyCommand update = call.access().update();
        if (update != null && update.condition() != KeyCommand.Condition.NONE) {
            return "SET " + update.condition();
        }
        if (update != null && update.returnsOldValue()) {
            return "SET GET";
        }
        return call.command() + (call.access().hasExpiry() ? " PXAT" : "");
    }
}

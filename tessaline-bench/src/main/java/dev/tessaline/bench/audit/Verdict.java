package dev.tessaline.bench.audit;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks a finished {@link Recording}, prints its counts, and adds the violations to it. */
final class Verdict {
    private static final int MAX_PRINTED_VIOLATIONS = 10;
    private static final int KEYS_PER_MUTATION = 200;

    private Verdict() {}

    static void checkRecording(Recording recording, long maxSkewMillis) {
        List<Call> calls = recording.getCalls();
        printCounts(calls);
        calls.stream()
                .filter(call -> !call.isSuccessful() && !call.isRefused() && !call.isUncertain())
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(call -> recording.addViolation("undocumented error: " + call));
        Collection<List<Call>> histories = calls.stream()
                .collect(Collectors.groupingBy(call -> call.access().key()))
                .values();
        List<Call> unexplained = findViolations(histories, maxSkewMillis);
        System.out.printf(
                "%d calls on %d keys; %d keys have no legal order%n",
                calls.size(), histories.size(), unexplained.size());
        unexplained.stream()
                .collect(Collectors.groupingBy(
                        call -> call.access().key().replaceAll("\\d+$", "*"), Collectors.counting()))
                .forEach((pattern, keyCount) -> System.out.printf("%d of them match %s%n", keyCount, pattern));
        unexplained.stream()
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(call -> recording.addViolation("no order explains " + call));
        for (HistoryMutation mutation : HistoryMutation.values()) {
            List<List<Call>> mutated = histories.stream()
                    .flatMap(history -> mutation.applyTo(history).stream())
                    .limit(KEYS_PER_MUTATION)
                    .toList();
            int detectedCount = findViolations(mutated, maxSkewMillis).size();
            System.out.printf("Mutated with %s: %d of %d keys detected%n", mutation, detectedCount, mutated.size());
            if (detectedCount < mutated.size()) {
                recording.addViolation("the checker accepted a record that was mutated with " + mutation);
            }
        }
    }

    static void checkRefusalCodes(Recording recording) {
        recording.getCalls().stream()
                .filter(Call::isResentByClients)
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(call -> recording.addViolation("a refusal that clients resend: " + call));
    }

    private static List<Call> findViolations(Collection<List<Call>> histories, long maxSkewMillis) {
        return histories.parallelStream()
                .flatMap(history -> OrderSearch.findViolation(history, maxSkewMillis).stream())
                .toList();
    }

    private static void printCounts(List<Call> calls) {
        Map<String, Map<String, Long>> counts = new TreeMap<>();
        for (Call call : calls) {
            String command = call.command() + (call.access().hasExpiry() ? " PXAT" : "");
            counts.computeIfAbsent(command, _ -> new TreeMap<>()).merge(call.result(), 1L, Long::sum);
        }
        counts.forEach((command, results) -> System.out.printf("%-13s %s%n", command, results));
    }
}

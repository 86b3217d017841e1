package dev.tessaline.core.health;

import dev.tessaline.core.runtime.EventLog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Logs a problem once two consecutive updates have it, and again once two do not. Not thread-safe. */
public final class ProblemLog {
    private static final int MAX_LINES_PER_UPDATE = 20;

    private final EventLog log;
    private final Set<String> loggedLabels = new LinkedHashSet<>();
    private Set<String> previousLabels = Set.of();

    public ProblemLog(EventLog log) {
        this.log = log;
    }

    public void logChanges(List<Problem> problems) {
        Set<String> labels = problems.stream().map(Problem::getLabel).collect(Collectors.toSet());
        List<Problem> newProblems = problems.stream()
                .filter(problem ->
                        previousLabels.contains(problem.getLabel()) && !loggedLabels.contains(problem.getLabel()))
                .limit(MAX_LINES_PER_UPDATE)
                .toList();
        for (Problem problem : newProblems) {
            loggedLabels.add(problem.getLabel());
            Consumer<String> output = problem.getSeverity() == Severity.NOTICE ? log::info : log::warn;
            output.accept("problem %s: %s%s"
                    .formatted(
                            problem.getLabel(),
                            problem.cause(),
                            problem.advice() == null ? "" : "; " + problem.advice()));
        }
        List<String> endedLabels = loggedLabels.stream()
                .filter(label -> !labels.contains(label) && !previousLabels.contains(label))
                .limit(MAX_LINES_PER_UPDATE)
                .toList();
        for (String label : endedLabels) {
            loggedLabels.remove(label);
            log.info("problem %s is no longer reported".formatted(label));
        }
        previousLabels = labels;
    }
}

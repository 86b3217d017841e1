package dev.tessaline.core.health;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The measures and checks of this node. Add them before the node starts or on the control loop. They run on the control
 * loop for each status poll, so they must be fast and must not block.
 */
public final class LocalHealth {
    /** The version of this build. Classes that run outside a jar have none. */
    public static final String RELEASE =
            Objects.requireNonNullElse(LocalHealth.class.getPackage().getImplementationVersion(), "unpackaged");

    /** With the measures, the problems of a report must fit in one datagram. */
    private static final int MAX_PROBLEM_BYTES = 850;

    private final String nodeName;
    private final Map<Measure, Supplier<OptionalLong>> measureSources = new EnumMap<>(Measure.class);
    private final List<Check> checks = new ArrayList<>();
    private Supplier<LatencyHistogram> requestLatencies = () -> LatencyHistogram.EMPTY;

    /** Tests for one problem that a node can see by itself. */
    @FunctionalInterface
    public interface Check {
        Optional<Problem> findProblem(String localNodeName);
    }

    public LocalHealth(String nodeName) {
        this.nodeName = nodeName;
    }

    public void addMeasure(Measure measure, LongSupplier source) {
        addOptionalMeasure(measure, () -> OptionalLong.of(source.getAsLong()));
    }

    /** Adds a measure that is absent from the report while {@code source} is empty. */
    public void addOptionalMeasure(Measure measure, Supplier<OptionalLong> source) {
        measureSources.put(measure, source);
    }

    public long getMeasureOrZero(Measure measure) {
        return measureSources.getOrDefault(measure, OptionalLong::empty).get().orElse(0);
    }

    public void setRequestLatencies(Supplier<LatencyHistogram> source) {
        requestLatencies = source;
    }

    public void addCheck(Check check) {
        checks.add(check);
    }

    /** Runs the checks, and returns the most urgent problem first. */
    public List<Problem> findProblems() {
        return checks.stream()
                .flatMap(check -> check.findProblem(nodeName).stream())
                .sorted(Problem.MOST_URGENT_FIRST)
                .toList();
    }

    /** Returns the measures, and as many of the most urgent problems as fit. */
    public HealthReport createReport() {
        Map<Measure, Long> measures = new EnumMap<>(Measure.class);
        measureSources.forEach((measure, source) -> source.get().ifPresent(value -> measures.put(measure, value)));
        List<Problem> problems = new ArrayList<>();
        int sizeBytes = 0;
        for (Problem problem : findProblems()) {
            sizeBytes += problem.toBytes().length;
            if (sizeBytes <= MAX_PROBLEM_BYTES) {
                problems.add(problem);
            }
        }
        return new HealthReport(RELEASE, measures, requestLatencies.get(), problems);
    }
}

package dev.tessaline.core.node.status;

import static dev.tessaline.core.health.OperatorText.formatBytes;
import static dev.tessaline.core.health.OperatorText.formatNames;
import static dev.tessaline.core.health.OperatorText.formatNumber;
import static dev.tessaline.core.health.OperatorText.formatShare;

import dev.tessaline.core.health.HealthReport;
import dev.tessaline.core.health.Measure;
import dev.tessaline.core.health.Problem;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.core.messaging.FeatureLevel;
import dev.tessaline.core.node.status.ClusterStatus.MemberStatus;
import dev.tessaline.core.proxy.ProxyReport;
import dev.tessaline.core.ring.NodeState;
import dev.tessaline.core.ring.TokenSets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Derives the one list of problems that every operator interface shows. A pure function of a {@link ClusterStatus}. */
public final class ProblemFinder {
    private static final double MIN_FREE_DISK_SHARE = 0.1;

    /** A node that shares a large disk has enough while the free space exceeds both this and its own data. */
    private static final long AMPLE_FREE_BYTES = 5_000_000_000L;

    /** A proxy is not trusted to report any other kind. */
    private static final Set<ProblemKind> PROXY_PROBLEM_KINDS = Set.of(
            ProblemKind.CLIENT_LIMIT_REACHED, ProblemKind.CERTIFICATE_EXPIRING, ProblemKind.CREDENTIAL_RELOAD_FAILING);

    private static final List<Function<ClusterStatus, Stream<Problem>>> RULES = List.of(
            ProblemFinder::findUnavailableKeys,
            ProblemFinder::findFailingRequests,
            ProblemFinder::findSilentNodes,
            HealingProblemFinder::findProblems,
            applyToMembers(ProblemFinder::findDiskProblem),
            applyToMembers(ProblemFinder::findOverload),
            applyToMembers(node -> node.getHealth().problems().stream()),
            SlowNodeFinder::findSlowNodes,
            ProblemFinder::findProxyProblems,
            ProblemFinder::findEmptyRacks,
            ProblemFinder::findLeavingRacks,
            BlockedMoveFinder::findBlockedMoves,
            ProblemFinder::findHeldBackLevel);

    private ProblemFinder() {}

    /** Returns the most urgent problem first, and at most one for each kind and node. */
    public static List<Problem> findProblems(ClusterStatus status) {
        if (status.cluster() == null) {
            return List.of();
        }
        Map<String, Problem> problemsByLabel = new LinkedHashMap<>();
        RULES.stream()
                .flatMap(rule -> rule.apply(status))
                .forEachOrdered(problem -> problemsByLabel.putIfAbsent(problem.getLabel(), problem));
        return problemsByLabel.values().stream()
                .sorted(Problem.MOST_URGENT_FIRST)
                .toList();
    }

    private static Function<ClusterStatus, Stream<Problem>> applyToMembers(
            Function<MemberStatus, Stream<Problem>> rule) {
        return status -> status.nodes().stream().flatMap(rule);
    }

    private static List<String> findNames(ClusterStatus status, Predicate<MemberStatus> condition) {
        return status.nodes().stream()
                .filter(condition)
                .map(node -> node.member().name())
                .toList();
    }

    private static List<String> findNames(
            ClusterStatus status, Predicate<MemberStatus> nodeCondition, Predicate<ProxyReport> proxyCondition) {
        return Stream.concat(
                        findNames(status, nodeCondition).stream(),
                        status.proxies().stream().filter(proxyCondition).map(proxy -> "proxy " + proxy.name()))
                .toList();
    }

    private static Stream<Problem> findProxyProblems(ClusterStatus status) {
        return status.proxies().stream()
                .flatMap(proxy -> proxy.health().problems().stream()
                        .filter(problem -> PROXY_PROBLEM_KINDS.contains(problem.kind()))
                        .map(problem -> new Problem(
                                problem.kind(), "proxy " + proxy.name(), problem.cause(), problem.advice())));
    }

    private static Stream<Problem> findUnavailableKeys(ClusterStatus status) {
        if (status.unavailableRanges().isEmpty()) {
            return Stream.empty();
        }
        List<String> names = status.findAwaitedNames(status.unavailableRanges());
        return Stream.of(new Problem(
                ProblemKind.KEYS_UNAVAILABLE,
                null,
                "%s of keys %s%s%s"
                        .formatted(
                                formatShare(status.unavailableRanges().getRingFraction()),
                                status.availability()
                                                .findRangesWithoutTwoOwners()
                                                .containsAll(status.unavailableRanges())
                                        ? "have fewer than two working replicas"
                                        : "have no majority of their owners and receivers",
                                names.isEmpty() ? "" : ", for lack of " + formatNames(names),
                                status.availability().describeFaults(status.unavailableRanges())),
                null));
    }

    private static Stream<Problem> findFailingRequests(ClusterStatus status) {
        double failuresPerSecond = Stream.concat(
                        status.nodes().stream().map(MemberStatus::getHealth),
                        status.proxies().stream().map(ProxyReport::health))
                .mapToDouble(health -> health.getRatePerSecond(Measure.QUORUM_FAILURE_COUNT))
                .sum();
        if (failuresPerSecond <= 0) {
            return Stream.empty();
        }
        Predicate<HealthReport> hasFailures = health -> health.getMeasureOrZero(Measure.QUORUM_FAILURE_COUNT) > 0;
        List<String> names = findNames(
                status, node -> hasFailures.test(node.getHealth()), proxy -> hasFailures.test(proxy.health()));
        return Stream.of(new Problem(
                ProblemKind.REQUESTS_FAILING,
                null,
                "%s requests per second found no majority in the last seconds, at %s"
                        .formatted(formatNumber(failuresPerSecond), formatNames(names)),
                null));
    }

    private static Stream<Problem> findSilentNodes(ClusterStatus status) {
        List<String> awaitedNames = status.findAwaitedNames(status.unavailableRanges());
        return status.nodes().stream()
                .flatMap(node ->
                        findSilence(node, awaitedNames.contains(node.member().name())));
    }

    private static Stream<Problem> findSilence(MemberStatus node, boolean holdsUnavailableKeys) {
        String name = node.member().name();
        if (node.report() != null || (!node.up() && node.member().state().isStandby())) {
            return Stream.empty();
        }
        if (node.up()) {
            return Stream.of(new Problem(
                    ProblemKind.NODE_UNREACHABLE,
                    name,
                    name + " is UP but did not answer the status poll",
                    "if this persists, check its host and its network"));
        }
        NodeState state = node.member().state();
        return Stream.of(new Problem(
                ProblemKind.NODE_DOWN,
                name,
                name + " is DOWN" + (state == NodeState.NORMAL ? "" : " while " + state),
                "restart it, or check the network if it is running; "
                        + (holdsUnavailableKeys
                                ? "keep its disk, because it may have the only copy of acknowledged writes"
                                : "if its disk is lost, start a blank node with `%s %s`"
                                        .formatted(
                                                node.member().tokens() instanceof TokenSets ? "--replace" : "--name",
                                                name))));
    }

    /** Each node refuses to remove a rack's last member, but two that cannot reach each other may remove one each. */
    private static Stream<Problem> findEmptyRacks(ClusterStatus status) {
        return Objects.requireNonNull(status.cluster()).rackNames().stream()
                .filter(rack -> status.nodes().stream()
                        .noneMatch(node ->
                                node.rackName().equals(rack) && node.member().isActive()))
                .map(rack -> new Problem(
                        ProblemKind.MOVE_BLOCKED,
                        null,
                        "rack %s has no member, so no key has a third replica".formatted(rack),
                        "add a node to that rack"));
    }

    private static Stream<Problem> findLeavingRacks(ClusterStatus status) {
        return status.nodes().stream()
                .map(MemberStatus::rackName)
                .distinct()
                .filter(rack -> findNames(
                                status,
                                node -> node.rackName().equals(rack)
                                        && node.member().state().isStaying())
                        .isEmpty())
                .flatMap(rack ->
                        findNames(
                                        status,
                                        node -> node.rackName().equals(rack)
                                                && node.member().isActive())
                                .stream()
                                .map(name -> new Problem(
                                        ProblemKind.MOVE_BLOCKED,
                                        name,
                                        "the leave of %s cannot finish, because every node of rack %s is leaving"
                                                .formatted(name, rack),
                                        "run `tessaline cancel` against one of them, or add a node to that rack")));
    }

    private static Stream<Problem> findDiskProblem(MemberStatus node) {
        String name = node.member().name();
        HealthReport health = node.getHealth();
        long freeBytes = health.getMeasureOrZero(Measure.DISK_FREE_BYTES);
        long sizeBytes = health.getMeasureOrZero(Measure.DISK_SIZE_BYTES);
        String space =
                sizeBytes == 0 ? "" : " (%s of %s free)".formatted(formatBytes(freeBytes), formatBytes(sizeBytes));
        if (node.report() != null && !node.report().diskWritable()) {
            return Stream.of(
                    new Problem(
                            ProblemKind.DISK_REFUSES_WRITES,
                            name,
                            "the disk of %s refuses writes%s".formatted(name, space),
                            "if it is full, free space or add a node to its rack; otherwise see its log, and replace the disk"));
        }
        long ampleBytes = Math.max(AMPLE_FREE_BYTES, health.getMeasureOrZero(Measure.STORED_BYTES));
        if (freeBytes >= MIN_FREE_DISK_SHARE * sizeBytes || freeBytes >= ampleBytes) {
            return Stream.empty();
        }
        return Stream.of(new Problem(
                ProblemKind.DISK_NEARLY_FULL,
                name,
                "the disk of %s is nearly full%s".formatted(name, space),
                "free space, or add a node to its rack"));
    }

    private static Stream<Problem> findOverload(MemberStatus node) {
        String name = node.member().name();
        double refusalsPerSecond = node.getHealth().getRatePerSecond(Measure.OVERLOAD_REFUSAL_COUNT);
        if (refusalsPerSecond <= 0) {
            return Stream.empty();
        }
        return Stream.of(new Problem(
                ProblemKind.NODE_OVERLOADED,
                name,
                "%s refuses %s requests per second as OVERLOADED".formatted(name, formatNumber(refusalsPerSecond)),
                "unless a node is slow, spread the clients or add nodes"));
    }

    private static Stream<Problem> findHeldBackLevel(ClusterStatus status) {
        int levelNumber = status.featureLevel().getNumber();
        List<String> names = findNames(
                status,
                node -> node.getHealth().getMeasureOrZero(Measure.SUPPORTED_FEATURE_LEVEL) <= levelNumber,
                proxy -> proxy.supportedLevelNumber() <= levelNumber);
        if (status.featureLevel() == FeatureLevel.LATEST || names.isEmpty()) {
            return Stream.empty();
        }
        return Stream.of(new Problem(
                ProblemKind.FEATURE_LEVEL_HELD_BACK,
                null,
                "the feature level stays at %d until these members run a later release and answer: %s"
                        .formatted(levelNumber, formatNames(names)),
                null));
    }
}

package dev.tessaline.server.cli;

import dev.tessaline.core.health.OperatorText;
import dev.tessaline.core.health.ProblemKind;
import dev.tessaline.server.admin.StatusDocument;
import dev.tessaline.server.admin.StatusDocument.NodeRow;
import dev.tessaline.server.admin.StatusDocument.ProblemRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Confirms each disk as soon as it waits for that, since one confirmation can uncover the need for the next. The operator's
 * statement covers only the processes that ran when the command began.
 */
final class BulkConfirmation {
    /** A node reports its wait after at most 10 s. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(15);

    private final Map<String, Long> generationsByName;
    private final Consumer<String> confirmer;
    private final List<String> confirmedNames = new ArrayList<>();
    private Duration lastActivityTime = Duration.ZERO;

    BulkConfirmation(StatusDocument initialStatus, Consumer<String> confirmer) {
        this.generationsByName = initialStatus.nodes().stream()
                .filter(node -> node.tokenMapDigest() != null)
                .collect(Collectors.toMap(NodeRow::name, NodeRow::generation, Math::min));
        this.confirmer = confirmer;
    }

    /** Confirms the disks that wait in {@code status}, and describes the remaining work. */
    Optional<String> confirmWaitingDisks(StatusDocument status, Duration elapsedTime) {
        List<String> waitingNames = listWaitingNames(status);
        List<String> laterNames =
                waitingNames.stream().filter(name -> !isCovered(status, name)).toList();
        for (String name : waitingNames) {
            if (!laterNames.contains(name) && !confirmedNames.contains(name)) {
                confirmer.accept(name);
                confirmedNames.add(name);
            }
        }
        if (!laterNames.isEmpty()) {
            throw new CliException(
                    "%s started after this command, and now waits too; repeat the command if no disk was restored or cloned"
                            .formatted(OperatorText.formatNames(laterNames)));
        }
        if (status.unavailableRanges() == 0 && waitingNames.isEmpty()) {
            return Optional.empty();
        }
        Optional<String> unreadyNodes =
                StatusFormatter.describeUnreadyNodes(status, node -> confirmedNames.contains(node.name()));
        if (unreadyNodes.isPresent()
                || !waitingNames.isEmpty()
                || status.nodes().stream().anyMatch(BulkConfirmation::isCatchingUp)) {
            lastActivityTime = elapsedTime;
        } else if (elapsedTime.minus(lastActivityTime).compareTo(REPORT_TIMEOUT) > 0) {
            throw new CliException(
                    "no further disk waits for a confirmation, but keys are still unavailable; status names the cause");
        }
        return unreadyNodes.or(() -> Optional.of("waiting for the keys to become available"));
    }

    boolean hasConfirmedAny() {
        return !confirmedNames.isEmpty();
    }

    private static boolean isCatchingUp(NodeRow node) {
        return node.progress() != null && node.progress().estimatedSecondsLeft() != null;
    }

    static List<String> listWaitingNames(StatusDocument status) {
        return status.problems().stream()
                .filter(problem -> problem.kind().equals(ProblemKind.DISK_UNCONFIRMED.name()))
                .map(ProblemRow::node)
                .filter(Objects::nonNull)
                .toList();
    }

    private boolean isCovered(StatusDocument status, String name) {
        return status.findNode(name)
                .filter(node -> Objects.equals(generationsByName.get(name), node.generation()))
                .isPresent();
    }
}

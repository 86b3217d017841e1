package dev.tessaline.core.node.discovery;

import dev.tessaline.core.messaging.Rpc;
import dev.tessaline.core.node.context.ControlContext;
import dev.tessaline.core.node.context.NodeMessages;
import dev.tessaline.core.node.identity.Candidate;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.wire.Empty;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Collects the blank processes that seed lists connect to this one, in either direction. Confined to the control loop. */
final class CandidateSearch {
    private final Rpc rpc;
    private final Consumer<List<Candidate>> onComplete;
    private final Map<NodeAddress, Candidate> candidates = new LinkedHashMap<>();
    private final Set<NodeAddress> askedAddresses = new HashSet<>();
    private int pendingCallCount = 1;

    private CandidateSearch(Rpc rpc, Consumer<List<Candidate>> onComplete) {
        this.rpc = rpc;
        this.onComplete = onComplete;
    }

    /** Passes all candidates, in name order, to {@code onComplete}. */
    static void findCandidates(ControlContext context, List<Candidate> known, Consumer<List<Candidate>> onComplete) {
        CandidateSearch search = new CandidateSearch(context.rpc(), onComplete);
        search.askedAddresses.add(context.settings().address());
        search.handleCandidates(known);
    }

    private void handleCandidates(List<Candidate> found) {
        for (Candidate candidate : found) {
            candidates.putIfAbsent(candidate.address(), candidate);
            if (candidate.seed() && askedAddresses.add(candidate.address())) {
                pendingCallCount++;
                rpc.call(
                        NodeMessages.DESCRIBE,
                        candidate.address(),
                        Empty.INSTANCE,
                        Discovery.CALL_TIMEOUT,
                        (_, description) -> handleCandidates(description.candidates()),
                        () -> handleCandidates(List.of()));
            }
        }
        if (--pendingCallCount == 0) {
            onComplete.accept(candidates.values().stream()
                    .sorted(Comparator.comparing(Candidate::name))
                    .toList());
        }
    }
}

package dev.tessaline.core.repair.pull;

import dev.tessaline.core.repair.copy.LocalCopy;
import dev.tessaline.core.repair.protocol.FileProtocol;
import dev.tessaline.core.repair.protocol.PeerRpc;
import dev.tessaline.core.ring.NodeId;
import dev.tessaline.core.ring.RangeSet;
import dev.tessaline.core.runtime.EventLoop;
import dev.tessaline.core.store.StoreFile;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Has a source verify each file of which this node has received a corrupt copy. A source that finds damage restarts
 * and loses the damaged ranges. So a report waits until this node votes for the transferred ranges, and until the
 * source of the previous report has answered. Confined to the control loop.
 */
public final class CorruptFileReporter {
    private static final int MAX_REPORT_COUNT = 64;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(30);

    private record Report(NodeId source, StoreFile file, RangeSet ranges) {}

    private final EventLoop loop;
    private final PeerRpc peers;
    private final LocalCopy copy;
    private final SequencedSet<Report> reports = new LinkedHashSet<>();
    private boolean active;

    CorruptFileReporter(EventLoop loop, PeerRpc peers, LocalCopy copy) {
        this.loop = loop;
        this.peers = peers;
        this.copy = copy;
    }

    /** @param ranges those of the transfer that has fetched {@code file} */
    void addReport(NodeId source, StoreFile file, RangeSet ranges) {
        reports.add(new Report(source, file, ranges));
        if (reports.size() > MAX_REPORT_COUNT) {
            reports.removeFirst();
        }
        if (!active) {
            schedulePoll();
        }
    }

    private void schedulePoll() {
        active = !reports.isEmpty();
        if (active) {
            loop.schedule(POLL_INTERVAL, this::sendNextReport);
        }
    }

    private void sendNextReport() {
        reports.removeIf(report -> peers.cluster().getMember(report.source()) == null);
        reports.stream()
                .filter(report -> copy.findRanges(report.ranges(), state -> !state.voting())
                        .isEmpty())
                .findFirst()
                .ifPresentOrElse(this::sendReport, this::schedulePoll);
    }

    private void sendReport(Report report) {
        peers.call(
                FileProtocol.VERIFY_FILE,
                report.source(),
                report.file(),
                VERIFICATION_TIMEOUT,
                (_, _) -> {
                    reports.remove(report);
                    schedulePoll();
                },
                _ -> schedulePoll());
    }
}

package dev.tessaline.server.transport;

import java.net.InetAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The IP addresses at which a peer with a host name may listen: the last records of the name, and the address that the
 * peer's process sends from, which DNS may not have yet. Connections use the first candidate. Thread-safe.
 */
final class NamedPeer {
    private final HostRecords hostRecords;
    private final Runnable moveListener;
    private List<InetAddress> records = List.of();
    private List<InetAddress> candidates = List.of();
    private @Nullable InetAddress source;
    private @Nullable Long processId;

    /** Whether a datagram has come from one of the records since the last message to the peer. */
    private final AtomicBoolean recordsConfirmed = new AtomicBoolean();

    /** Runs {@code moveListener} when the address that connections have used turns out to be outdated. */
    NamedPeer(HostRecords hostRecords, Runnable moveListener) {
        this.hostRecords = hostRecords;
        this.moveListener = moveListener;
    }

    HostRecords getHostRecords() {
        return hostRecords;
    }

    /** The result completes once the first lookup has ended. */
    CompletableFuture<?> refreshUnlessConfirmed() {
        return recordsConfirmed.getAndSet(false) ? hostRecords.getFirstLookup() : hostRecords.refreshIfDue();
    }

    /** Returns the candidates, the most probable first. Once DNS and the peer agree on one, it returns only that one. */
    synchronized List<InetAddress> getCandidates() {
        return source != null && records.contains(source) && source.equals(candidates.getFirst())
                ? List.of(source)
                : candidates;
    }

    synchronized List<InetAddress> getRecords() {
        return records;
    }

    /** Records a datagram of the peer's present process, and returns whether it is a new one. */
    synchronized boolean recordDatagram(long newProcessId, InetAddress sender) {
        recordsConfirmed.set(records.contains(sender));
        boolean changed = !Objects.equals(processId, newProcessId);
        processId = newProcessId;
        return changed;
    }

    /** Prefers {@code address}, which process {@code senderProcessId} sends from, unless that process was replaced. */
    synchronized void setSource(long senderProcessId, InetAddress address) {
        if (Objects.equals(processId, senderProcessId)) {
            source = address;
            updateCandidates(List.of(address));
        }
    }

    /** Makes the next connection try another candidate than {@code address}. */
    synchronized void recordFailure(InetAddress address) {
        hostRecords.resetRefreshInterval();
        if (candidates.indexOf(address) == 0) {
            candidates = Stream.concat(candidates.stream().skip(1), Stream.of(address))
                    .toList();
        }
    }

    /** Drops a source at which another process answers. Behind address translation, that is the gateway's address. */
    synchronized void recordAnswer(InetAddress address, long answeringProcessId) {
        if (address.equals(source) && !Objects.equals(processId, answeringProcessId)) {
            source = null;
            updateCandidates(candidates);
        }
    }

    synchronized void setRecords(List<InetAddress> newRecords) {
        records = newRecords;
        updateCandidates(candidates);
    }

    private void updateCandidates(List<InetAddress> preferredOrder) {
        List<InetAddress> previous = candidates;
        List<InetAddress> valid =
                Stream.concat(Stream.ofNullable(source), records.stream()).toList();
        candidates = Stream.concat(preferredOrder.stream().filter(valid::contains), valid.stream())
                .distinct()
                .toList();
        if (!previous.isEmpty() && candidates.indexOf(previous.getFirst()) != 0) {
            moveListener.run();
        }
    }
}

package dev.tessaline.core.proxy;

import dev.tessaline.core.messaging.Lane;
import dev.tessaline.core.ring.NodeAddress;
import dev.tessaline.core.runtime.Environment;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Connects the data loops of a starting proxy to the replicas that are UP. If many proxies start together, their
 * handshakes take longer than a request may. Confined to the control loop.
 */
final class ConnectionWarmUp {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    /** From then on, one rack may lack connections, so a node that has just died delays the start no longer. */
    private static final Duration FULL_TIMEOUT = Duration.ofSeconds(1);

    /** From then on, the proxy serves the keys that it can reach. */
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final Environment environment;
    private final ProxyView view;
    private final List<Proxy.Loop> dataLoops;
    private final Runnable onDone;
    private final Set<Link> attemptedLinks = new HashSet<>();
    private final Set<Link> connectedLinks = new HashSet<>();
    private final long startNanos;
    private boolean done;

    private record Link(int loopIndex, NodeAddress address, int rack) {}

    ConnectionWarmUp(Environment environment, ProxyView view, List<Proxy.Loop> dataLoops, Runnable onDone) {
        this.environment = environment;
        this.view = view;
        this.dataLoops = dataLoops;
        this.onDone = onDone;
        this.startNanos = environment.clock().getTimeNanos();
    }

    /** Opens the missing connections, and repeats that until enough exist. */
    void start() {
        if (!done) {
            listMissingLinks().stream().filter(attemptedLinks::add).forEach(this::connectLink);
            environment.loop().schedule(RETRY_INTERVAL, this::start);
            finishIfConnected();
        }
    }

    private List<Link> listMissingLinks() {
        return view.getMembers().stream()
                .filter(view::isUpReplica)
                .flatMap(member -> IntStream.range(0, dataLoops.size())
                        .mapToObj(index -> new Link(index, member.address(), member.rack())))
                .filter(link -> !connectedLinks.contains(link))
                .toList();
    }

    private void connectLink(Link link) {
        Proxy.Loop loop = dataLoops.get(link.loopIndex);
        loop.environment()
                .loop()
                .execute(() -> loop.transport()
                        .prepareConnection(
                                Lane.DATA,
                                link.address,
                                connected -> environment.loop().execute(() -> handleResult(link, connected))));
    }

    private void handleResult(Link link, boolean connected) {
        attemptedLinks.remove(link);
        if (connected) {
            connectedLinks.add(link);
        }
        if (attemptedLinks.isEmpty()) {
            finishIfConnected();
        }
    }

    private void finishIfConnected() {
        long elapsedNanos = environment.clock().getTimeNanos() - startNanos;
        long missingRackCount =
                listMissingLinks().stream().map(Link::rack).distinct().count();
        if (!done
                && (missingRackCount <= (elapsedNanos < FULL_TIMEOUT.toNanos() ? 0 : 1)
                        || elapsedNanos >= TIMEOUT.toNanos())) {
            done = true;
            onDone.run();
        }
    }
}

package dev.tessaline.server.transport;

import dev.tessaline.core.ring.Member;
import dev.tessaline.core.ring.NodeAddress;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the socket addresses of peers without blocking an event loop. Thread-safe. */
final class HostResolver {
    private final HostRecords.NameService nameService;
    private final Consumer<NodeAddress> moveListener;
    private final Map<String, HostRecords> recordsByHost = new ConcurrentHashMap<>();
    private final Map<NodeAddress, NamedPeer> namedPeers = new ConcurrentHashMap<>();

    /** Tells {@code moveListener}, on any thread, of each peer whose connections lead to an outdated address. */
    HostResolver(HostRecords.NameService nameService, Consumer<NodeAddress> moveListener) {
        this.nameService = nameService;
        this.moveListener = moveListener;
    }

    /**
     * Passes the possible addresses of the peer port of {@code destination} to {@code action} on {@code loop}, the most
     * probable first. The list is empty if the host has never resolved. Only a name's first lookup is awaited.
     */
    void resolve(NodeAddress destination, Executor loop, Consumer<List<InetSocketAddress>> action) {
        Consumer<List<InetAddress>> addPort = hosts -> action.accept(hosts.stream()
                .map(host -> new InetSocketAddress(host, destination.getPeerPort()))
                .toList());
        NamedPeer peer = findNamedPeer(destination).orElse(null);
        if (peer == null) {
            addPort.accept(List.of(NetUtil.createInetAddressFromIpAddressString(destination.host())));
        } else {
            var _ = peer.refreshUnlessConfirmed().thenRunAsync(() -> addPort.accept(peer.getCandidates()), loop);
        }
    }

    /** Starts the lookups that are due. The result completes once each name in {@code addresses} has had its first. */
    CompletableFuture<?> refreshRecords(List<NodeAddress> addresses) {
        return CompletableFuture.allOf(addresses.stream()
                .flatMap(address -> findNamedPeer(address).stream())
                .map(peer -> peer.getHostRecords().refreshIfDue())
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Replaces each name with several records by one address per record, since each may be another node. */
    List<NodeAddress> expandSeeds(List<NodeAddress> seeds) {
        var _ = refreshRecords(seeds);
        return seeds.stream().flatMap(this::expandSeed).toList();
    }

    private Stream<NodeAddress> expandSeed(NodeAddress seed) {
        List<NodeAddress> records = listRecords(seed);
        return records.size() < 2 ? Stream.of(seed) : records.stream();
    }

    /** Returns one address per known record of {@code address}, or itself if there is none. It starts a lookup that is due. */
    List<NodeAddress> listKnownAddresses(NodeAddress address) {
        var _ = refreshRecords(List.of(address));
        List<NodeAddress> records = listRecords(address);
        return records.isEmpty() ? List.of(address) : records;
    }

    private List<NodeAddress> listRecords(NodeAddress address) {
        return findNamedPeer(address).map(NamedPeer::getRecords).orElse(List.of()).stream()
                .map(host -> new NodeAddress(NetUtil.toAddressString(host), address.port()))
                .toList();
    }

    /**
     * Learns where {@code member} is from the {@code source} of an authenticated datagram of its present process. Only a
     * process's first datagram counts, so a replay cannot divert traffic. An address that is not among the records of the
     * member's name counts only once {@code connector} has connected to it and run the callback. It may be called on any thread.
     */
    void recordSource(Member member, InetAddress source, BiConsumer<InetSocketAddress, Runnable> connector) {
        NamedPeer peer = findNamedPeer(member.address()).orElse(null);
        if (peer == null || !peer.recordDatagram(member.processId(), source)) {
            return;
        }
        Runnable adoptSource = () -> peer.setSource(member.processId(), source);
        var _ = peer.getHostRecords().getFirstLookup().thenRun(() -> {
            if (peer.getRecords().contains(source)) {
                adoptSource.run();
            } else {
                peer.getHostRecords().resetRefreshInterval();
                connector.accept(new InetSocketAddress(source, member.address().getPeerPort()), adoptSource);
            }
        });
    }

    /** Records that a connection to {@code destination} at {@code address} ended before its handshake did. */
    void recordFailure(NodeAddress destination, InetSocketAddress address) {
        findNamedPeer(destination).ifPresent(peer -> peer.recordFailure(address.getAddress()));
    }

    /** Records which process answered on a connection to {@code destination} at {@code address}. */
    void recordAnswer(NodeAddress destination, InetSocketAddress address, long processId) {
        findNamedPeer(destination).ifPresent(peer -> peer.recordAnswer(address.getAddress(), processId));
    }

    /** Returns empty if the host of {@code address} is an IP address. */
    private Optional<NamedPeer> findNamedPeer(NodeAddress address) {
        NamedPeer known = namedPeers.get(address);
        return known != null || NetUtil.createInetAddressFromIpAddressString(address.host()) != null
                ? Optional.ofNullable(known)
                : Optional.of(namedPeers.computeIfAbsent(address, this::createNamedPeer));
    }

    private NamedPeer createNamedPeer(NodeAddress address) {
        HostRecords records = recordsByHost.computeIfAbsent(address.host(), host -> new HostRecords(host, nameService));
        NamedPeer peer = new NamedPeer(records, () -> moveListener.accept(address));
        records.addListener(peer::setRecords);
        return peer;
    }
}

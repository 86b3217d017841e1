package dev.tessaline.bench.scale;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Drops peer traffic as it arrives at this host, with nftables. It needs root, and matches only peer ports. */
public final class PacketFilter implements AutoCloseable {
    private final String table;

    private PacketFilter(String table) {
        this.table = table;
    }

    /** Drops the packets that meet any of {@code matches} until the filter is closed. */
    public static PacketFilter install(int tableId, List<String> matches) throws IOException, InterruptedException {
        String table = "table ip tessaline_scale_" + tableId;
        String rules = matches.stream()
                .map(match -> "meta l4proto { tcp, udp } " + match + " drop; ")
                .collect(Collectors.joining());
        Commands.run("nft", "add %s { chain input { type filter hook input priority 0; %s}; }".formatted(table, rules));
        return new PacketFilter(table);
    }

    /** Returns the matches for all peer traffic from one set of hosts to another. */
    static List<String> matchHosts(HostLayout layout, List<String> sources, List<String> destinations)
            throws UnknownHostException {
        String hosts = "ip saddr %s ip daddr %s".formatted(formatAddresses(sources), formatAddresses(destinations));
        String ports = layout.getAddress(0).getPeerPort() + "-"
                + layout.getAddress(2 * layout.getStartedCount()).getPeerPort();
        return List.of(hosts + " th dport " + ports, hosts + " th sport " + ports);
    }

    /** Returns the match for what is sent to a node's peer port. */
    public static String matchInbound(NodeAddress node) throws UnknownHostException {
        return "ip daddr %s th dport %d".formatted(formatAddresses(List.of(node.host())), node.getPeerPort());
    }

    /** Returns the match for what is sent from a node's peer port: its datagrams, and replies on its connections. */
    public static String matchOutbound(NodeAddress node) throws UnknownHostException {
        return "ip saddr %s th sport %d".formatted(formatAddresses(List.of(node.host())), node.getPeerPort());
    }

    private static String formatAddresses(List<String> hosts) throws UnknownHostException {
        List<String> addresses = new ArrayList<>();
        for (String host : hosts) {
            addresses.add(InetAddress.getAllByName(host)[0].getHostAddress());
        }
        return "{ " + String.join(", ", addresses) + " }";
    }

    @Override
    public void close() throws IOException {
        try {
            Commands.run("nft", "delete " + table);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while deleting nftables " + table, e);
        }
    }
}

package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.NodeHosts;
import dev.tessaline.bench.cluster.NodeProcess;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Gives each node a network namespace of its own, routed through the namespace of this process, which drops packets by
 * policy routing rules. Packets vanish silently, as in a real partition, and clients in this process reach every node.
 * All namespaces belong to a new user namespace, so root is not needed and the machine's own network is never changed.
 * Confined to the thread that controls the cluster.
 */
public final class PrivateNetwork implements NodeHosts, AutoCloseable {
    private static final String MARKER_VARIABLE = "TESSALINE_BENCH_PRIVATE_NETWORK";
    private static final String ROUTER_ADDRESS = "10.213.0.1";
    private static final int HOSTS_PER_SUBNET = 250;
    private static final String UNUSED_MAC_ADDRESS = "02:00:00:00:00:01";
    private static final int CLIENT_PORT = 7379;

    /** A new namespace inherits this setting, and with any other value the links here may never resolve their peers. */
    private static final String ENABLE_ARP_COMMAND = "echo 0 > /proc/sys/net/ipv4/conf/all/arp_ignore";

    /** Which packets between two groups of nodes are lost. */
    public enum Loss {
        BOTH_WAYS,
        /** Only packets from the first group to the second. */
        ONE_WAY,
        /** Only datagrams, in both directions: gossip and heartbeats fail while replication works. */
        DATAGRAMS
    }

    /** A partition in force. */
    public record Partition(List<String> rules) {}

    /** {@code device} is the router's end; {@code enterNamespace} is the command prefix that reaches the node's end. */
    private record Link(String device, List<String> enterNamespace) {}

    private final List<Process> namespaceHolders = new ArrayList<>();
    private final Map<String, Link> linksByHost = new HashMap<>();
    private final LinkCapacity defaultCapacity;

    private int partitionCount;

    PrivateNetwork(LinkCapacity defaultCapacity) throws IOException, InterruptedException {
        this.defaultCapacity = defaultCapacity;
        if (!isEntered()) {
            throw new IllegalStateException("partitions need a process that PrivateNetwork.runInside started");
        }
        Commands.run("ip", "link", "set", "lo", "up");
        Commands.run("sh", "-c", ENABLE_ARP_COMMAND);
        Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
        // Reverse path filtering would turn a one-way loss into a loss in both directions.
        Files.writeString(Path.of("/proc/sys/net/ipv4/conf/all/rp_filter"), "0");
        Files.writeString(Path.of("/proc/sys/net/ipv4/conf/default/rp_filter"), "0");
    }

    /** Returns whether this process was started by {@link #runInside}. */
    public static boolean isEntered() {
        return System.getenv(MARKER_VARIABLE) != null;
    }

    /** Runs {@code command} again in new user, network and mount namespaces, and returns its exit code. */
    public static int runInside(CommandSpec command) throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(
                List.of("unshare", "--map-root-user", "--net", "--mount", Commands.getLauncher(), "bench"));
        arguments.addAll(command.commandLine().getParseResult().originalArgs());
        ProcessBuilder builder = new ProcessBuilder(arguments).inheritIO();
        builder.environment().put(MARKER_VARIABLE, "1");
        builder.environment().put("TESSALINE_CLUSTER_SECRET", UUID.randomUUID().toString());
        builder.environment().put("TESSALINE_PROXY_SECRET", UUID.randomUUID().toString());
        Process process = builder.start();
        Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
        return process.waitFor();
    }

    @Override
    public Host createHost(int nodeIndex) throws IOException, InterruptedException {
        String address = "10.213.%d.%d".formatted(1 + nodeIndex / HOSTS_PER_SUBNET, 1 + nodeIndex % HOSTS_PER_SUBNET);
        String link = "veth" + nodeIndex;
        long holderPid = startNamespaceHolder();
        List<String> enterNamespace = List.of("nsenter", "--net", "--target", Long.toString(holderPid));
        runIpCommands(
                List.of(),
                List.of(
                        "link add %s type veth peer name eth0 netns %d".formatted(link, holderPid),
                        "address add %s peer %s dev %s".formatted(ROUTER_ADDRESS, address, link),
                        "link set %s up".formatted(link)));
        runIpCommands(
                enterNamespace,
                List.of(
                        "address add %s peer %s dev eth0".formatted(address, ROUTER_ADDRESS),
                        "link set lo up",
                        "link set eth0 up",
                        "route add default via " + ROUTER_ADDRESS));
        Link created = new Link(link, enterNamespace);
        linksByHost.put(address, created);
        if (defaultCapacity.isLimited()) {
            setCapacity(created, defaultCapacity);
        }
        return new Host(
                new NodeAddress(address, CLIENT_PORT), enterNamespace, List.of("--listen", address, "--insecure"));
    }

    public void limitLink(NodeProcess node, LinkCapacity capacity) throws IOException, InterruptedException {
        setCapacity(Objects.requireNonNull(linksByHost.get(node.getAddress().host())), capacity);
    }

    public void restoreLink(NodeProcess node) throws IOException, InterruptedException {
        limitLink(node, defaultCapacity);
    }

    /** Silently drops every packet to and from {@code node}, also those of clients, by giving them a wrong link address. */
    public void disconnectNode(NodeProcess node) throws IOException, InterruptedException {
        changeNeighbours(node, "neigh replace %s dev %s nud permanent lladdr " + UNUSED_MAC_ADDRESS);
    }

    public void reconnectNode(NodeProcess node) throws IOException, InterruptedException {
        changeNeighbours(node, "neigh delete %s dev %s");
    }

    /** Runs {@code commandFormat} at both ends of the node's link, with the other end's address and the device. */
    private void changeNeighbours(NodeProcess node, String commandFormat) throws IOException, InterruptedException {
        String host = node.getAddress().host();
        Link link = Objects.requireNonNull(linksByHost.get(host));
        runIpCommands(List.of(), List.of(commandFormat.formatted(host, link.device())));
        runIpCommands(link.enterNamespace(), List.of(commandFormat.formatted(ROUTER_ADDRESS, "eth0")));
    }

    /** Returns the bytes that each direction of each link has carried. */
    public Map<String, Long> readLinkBytes() throws IOException {
        Map<String, Long> byteCounts = new HashMap<>();
        for (String line : Files.readAllLines(Path.of("/proc/self/net/dev"))) {
            String[] fields = line.strip().split("[: ]+", -1);
            if (fields[0].startsWith("veth")) {
                byteCounts.put(fields[0] + " from node", Long.parseLong(fields[1]));
                byteCounts.put(fields[0] + " to node", Long.parseLong(fields[9]));
            }
        }
        return byteCounts;
    }

    /** Starts to drop packets between two groups. Partitions may overlap. */
    public Partition createPartition(List<NodeProcess> firstGroup, List<NodeProcess> secondGroup, Loss loss)
            throws IOException, InterruptedException {
        // A priority per partition keeps the equal rules of overlapping partitions apart.
        String suffix = " priority " + ++partitionCount + (loss == Loss.DATAGRAMS ? " ipproto 17" : "") + " blackhole";
        List<String> rules = new ArrayList<>();
        for (NodeProcess first : firstGroup) {
            for (NodeProcess second : secondGroup) {
                rules.add(formatSelector(first, second) + suffix);
                if (loss != Loss.ONE_WAY) {
                    rules.add(formatSelector(second, first) + suffix);
                }
            }
        }
        runIpCommands(List.of(), rules.stream().map("rule add "::concat).toList());
        return new Partition(rules);
    }

    public void healPartition(Partition partition) throws IOException, InterruptedException {
        runIpCommands(
                List.of(),
                partition.rules().stream().map("rule delete "::concat).toList());
    }

    @Override
    public void close() {
        namespaceHolders.forEach(Process::destroy);
    }

    /** Starts a process that keeps a namespace alive across node restarts, and ends when this process does. */
    private long startNamespaceHolder() throws IOException {
        Process holder = Commands.createBuilder(
                        List.of("unshare", "--net", "sh", "-c", ENABLE_ARP_COMMAND + "; echo ready; exec cat"))
                .start();
        namespaceHolders.add(holder);
        String line = holder.inputReader().readLine();
        if (!"ready".equals(line)) {
            throw new IOException("cannot create a network namespace: " + line);
        }
        return holder.pid();
    }

    private static void setCapacity(Link link, LinkCapacity capacity) throws IOException, InterruptedException {
        String discipline = " root " + capacity.formatQueueDiscipline();
        runBatch(List.of(), "tc", List.of("qdisc replace dev " + link.device() + discipline));
        runBatch(link.enterNamespace(), "tc", List.of("qdisc replace dev eth0" + discipline));
    }

    private static String formatSelector(NodeProcess source, NodeProcess destination) {
        return "from " + source.getAddress().host() + " to "
                + destination.getAddress().host();
    }

    private static void runIpCommands(List<String> prefix, List<String> ipCommands)
            throws IOException, InterruptedException {
        runBatch(prefix, "ip", ipCommands);
    }

    private static void runBatch(List<String> prefix, String program, List<String> commands)
            throws IOException, InterruptedException {
        Commands.runWithInput(
                Stream.concat(prefix.stream(), Stream.of(program, "-batch", "-"))
                        .toList(),
                commands.stream().map(line -> line + "\n").collect(Collectors.joining()));
    }
}

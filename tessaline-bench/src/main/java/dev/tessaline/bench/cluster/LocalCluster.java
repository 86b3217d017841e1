package dev.tessaline.bench.cluster;

import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Node processes in three racks. Nodes are named n1, n2, ... and racks r1, r2, r3. Closing the cluster, or the exit of
 * this JVM, kills every process that it started; the files remain. Confined to one controlling thread.
 */
public final class LocalCluster implements AutoCloseable {
    public static final List<String> RACKS = List.of("r1", "r2", "r3");
    public static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    private static final int MAX_SEED_COUNT = 12;

    private final ClusterSettings settings;
    private final NodeHosts hosts;
    private final List<NodeProcess> allNodes = new CopyOnWriteArrayList<>();
    private final List<AdminCommand> commands = new CopyOnWriteArrayList<>();
    private final List<NodeProcess> proxies = new CopyOnWriteArrayList<>();
    private final List<NodeProcess> members = new ArrayList<>();
    private final Thread shutdownHook = new Thread(this::killProcesses);

    /** Creates a cluster with no nodes; see {@link #addNode} and {@link #initialize}. */
    public LocalCluster(ClusterSettings settings, NodeHosts hosts) throws IOException {
        this.settings = settings;
        this.hosts = hosts;
        Files.createDirectories(settings.directory());
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts and initializes a cluster on free loopback ports. */
    public static LocalCluster start(ClusterSettings settings, int nodeCount) throws IOException, InterruptedException {
        return start(settings, new LoopbackHosts(0), nodeCount);
    }

    /** Starts {@code nodeCount} nodes, assigned to the racks in turn, and returns once all of them serve. */
    public static LocalCluster start(ClusterSettings settings, NodeHosts hosts, int nodeCount)
            throws IOException, InterruptedException {
        if (nodeCount < RACKS.size()) {
            throw new IllegalArgumentException("nodeCount must be at least 3, got " + nodeCount);
        }
        LocalCluster cluster = new LocalCluster(settings, hosts);
        try {
            for (int index = 0; index < nodeCount; index++) {
                cluster.addNode(RACKS.get(index % RACKS.size()));
            }
            cluster.startStoppedNodes();
            cluster.initialize();
            return cluster;
        } catch (IOException | InterruptedException | RuntimeException exception) {
            cluster.close();
            throw exception;
        }
    }

    public Path getDirectory() {
        return settings.directory();
    }

    /** Returns the nodes that are expected to be members: those added and not retired. */
    public List<NodeProcess> getNodes() {
        return List.copyOf(members);
    }

    public NodeProcess getNode(int index) {
        return members.get(index);
    }

    public List<NodeProcess> getNodesExcept(Collection<NodeProcess> excluded) {
        return members.stream().filter(node -> !excluded.contains(node)).toList();
    }

    public List<NodeProcess> getRackNodes(String rack) {
        return members.stream().filter(node -> node.getRack().equals(rack)).toList();
    }

    public List<NodeAddress> getAddresses() {
        return getAddressesExcept(List.of());
    }

    public List<NodeAddress> getAddressesExcept(Collection<NodeProcess> excluded) {
        return getNodesExcept(excluded).stream().map(NodeProcess::getAddress).toList();
    }

    public List<NodeProcess> getProxies() {
        return List.copyOf(proxies);
    }

    /** Returns the addresses of the proxies, or of the members if there is none. */
    public List<NodeAddress> getClientAddresses() {
        return proxies.isEmpty()
                ? getAddresses()
                : proxies.stream().map(NodeProcess::getAddress).toList();
    }

    public long getCpuNanos() {
        return allNodes.stream().mapToLong(NodeProcess::getCpuNanos).sum();
    }

    /** Defines a node without starting it. In an initialized cluster it joins once started. */
    public NodeProcess addNode(String rack) throws IOException, InterruptedException {
        int index = allNodes.size();
        NodeHosts.Host host = hosts.createHost(index);
        if (!settings.cpuLists().isEmpty()) {
            host = host.appendPrefix(List.of(
                    "taskset",
                    "-c",
                    settings.cpuLists().get(members.size() % settings.cpuLists().size())));
        }
        NodeProcess node = new NodeProcess("n" + (index + 1), rack, host, settings, this::getSeeds);
        allNodes.add(node);
        members.add(node);
        return node;
    }

    /** Defines a proxy in {@code rack} without starting it. It takes only the flags of {@link NodeProcess#setOption}. */
    public NodeProcess addProxy(String rack) throws IOException, InterruptedException {
        return addProxy(rack, hosts.createHost(allNodes.size()));
    }

    /** The proxy runs on the CPUs of this process, as beside an application. */
    public NodeProcess addProxy(String rack, NodeHosts.Host host) {
        NodeProcess proxy = new NodeProcess("p" + (allNodes.size() + 1), rack, host, settings, this::getSeeds);
        proxy.setProxyRole();
        allNodes.add(proxy);
        proxies.add(proxy);
        return proxy;
    }

    /** Like {@link #addNode}, for a node that waits until healing needs it. */
    public NodeProcess addSpare(String rack) throws IOException, InterruptedException {
        NodeProcess node = addNode(rack);
        node.markAsSpare();
        return node;
    }

    /** Defines a process with the name of {@code original} on another host and directory. It is not a member. */
    public NodeProcess addClone(NodeProcess original) throws IOException, InterruptedException {
        Path directory = Files.createDirectories(getDirectory().resolve("clone"));
        allNodes.add(new NodeProcess(
                original.getName(),
                original.getRack(),
                hosts.createHost(allNodes.size()),
                settings.withDirectory(directory),
                this::getSeeds));
        return allNodes.getLast();
    }

    /** Records that a node has left or was removed, and kills its process if it still runs. */
    public void retireNode(NodeProcess node) {
        node.kill();
        members.remove(node);
    }

    public void startStoppedNodes() throws IOException {
        for (NodeProcess node : members) {
            node.checkNotCrashed();
            if (!node.isRunning()) {
                node.start();
            }
        }
    }

    /** Runs {@code init} over the started nodes and waits until they serve. */
    public void initialize() throws IOException, InterruptedException {
        for (NodeProcess node : members) {
            node.waitUntilListening(START_TIMEOUT);
        }
        startCommand(getNode(0), "init", "--expect", Integer.toString(members.size()))
                .awaitSuccess(START_TIMEOUT);
        waitUntilSettled(START_TIMEOUT);
    }

    /** Starts {@code bin/tessaline ARGUMENTS --host ADDRESS} against a node. */
    public AdminCommand startCommand(NodeProcess node, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(node.getLauncher()));
        Collections.addAll(command, arguments);
        Collections.addAll(command, "--host", node.getAddress().toString());
        Path logFile = settings.directory().resolve("command-%d-%s.log".formatted(commands.size() + 1, arguments[0]));
        ProcessBuilder builder = Commands.createBuilder(command).redirectOutput(logFile.toFile());
        builder.environment().remove("TESSALINE_JAVA_OPTS");
        commands.add(new AdminCommand(command, builder.start(), logFile));
        return commands.getLast();
    }

    /**
     * Waits until every member is ready, sees exactly the members and any that are OUT, all NORMAL or SPARE and UP, reports no unavailable or
     * under-replicated range, and has the same digests as the others.
     */
    public void waitUntilSettled(Duration timeout) throws IOException, InterruptedException {
        Polling.waitUntilPasses(timeout, this::findUnsettledNode);
    }

    /** Waits until {@code observer} reports {@code node} as DOWN. */
    public void waitUntilDown(NodeProcess observer, NodeProcess node, Duration timeout)
            throws IOException, InterruptedException {
        waitUntilReported(observer, node, "DOWN", timeout);
    }

    /** Waits until {@code node} has started as a member, which a joiner does after its warm-up. */
    public void waitUntilMember(NodeProcess node, Duration timeout) throws IOException, InterruptedException {
        waitUntilReported(node, node, "UP", timeout);
    }

    private static void waitUntilReported(NodeProcess observer, NodeProcess node, String liveness, Duration timeout)
            throws IOException, InterruptedException {
        Polling.waitUntil(
                "%s reports %s as %s".formatted(observer, node, liveness),
                timeout,
                () -> NodeHttp.fetchStatus(observer.getAddress())
                        .flatMap(status -> status.findNode(node.getName()))
                        .filter(member -> member.liveness().equals(liveness))
                        .isPresent());
    }

    /** Writes {@code NAME.status.json} for each member that answers, for the diagnosis of a failed run. */
    public void saveStatusFiles() throws IOException, InterruptedException {
        for (NodeProcess node : members) {
            Optional<String> status = NodeHttp.fetchBody(node.getAddress(), "/status");
            if (status.isPresent()) {
                Files.writeString(getDirectory().resolve(node + ".status.json"), status.get());
            }
        }
    }

    @Override
    public void close() {
        killProcesses();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }

    private Optional<String> findUnsettledNode() throws IOException, InterruptedException {
        for (NodeProcess node : members) {
            node.checkNotCrashed();
        }
        Set<String> digests = new TreeSet<>();
        for (NodeProcess node : members) {
            if (!NodeHttp.isReady(node.getAddress())) {
                return Optional.of(node + " is not ready");
            }
            Optional<ClusterStatus> status = NodeHttp.fetchStatus(node.getAddress());
            if (status.isEmpty() || !isSettled(status.get())) {
                return Optional.of(
                        "expected the settled members %s, but %s reports %s".formatted(members, node, status));
            }
            digests.add(status.get().tokenMapDigest() + "/" + status.get().pendingRangesDigest());
        }
        return digests.size() == 1 ? Optional.empty() : Optional.of("the nodes report different digests: " + digests);
    }

    private List<NodeAddress> getSeeds() {
        return getAddresses().stream().limit(MAX_SEED_COUNT).toList();
    }

    private boolean isSettled(ClusterStatus status) {
        return status.unavailableRanges() == 0
                && status.underReplicatedRanges() == 0
                && status.nodes().stream()
                                .filter(node -> !node.state().equals("OUT"))
                                .count()
                        == members.size()
                && members.stream()
                        .allMatch(node -> status.findNode(node.getName())
                                .filter(member -> member.isNormalAndUp() || member.isSpareAndUp())
                                .isPresent());
    }

    private void killProcesses() {
        commands.forEach(command -> command.process().destroyForcibly());
        NodeProcess.killAll(allNodes);
    }
}

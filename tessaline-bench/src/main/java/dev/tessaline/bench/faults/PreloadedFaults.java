package dev.tessaline.bench.faults;

import dev.tessaline.bench.cluster.Commands;
import dev.tessaline.bench.cluster.NodeHosts;
import dev.tessaline.core.ring.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Skews wall clocks and delays syncs through libraries that are preloaded into each node and controlled by files.
 * Confined to the thread that controls the cluster.
 */
public final class PreloadedFaults implements NodeHosts {
    /** The dynamic linker expands {@code $LIB} to the architecture's library directory. */
    private static final String FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1";

    private final NodeHosts hosts;
    private final Path directory;
    private final List<String> libraries = new ArrayList<>();

    PreloadedFaults(NodeHosts hosts, Path directory, Set<TestbedFeature> features)
            throws IOException, InterruptedException {
        this.hosts = hosts;
        this.directory = directory;
        if (features.contains(TestbedFeature.CLOCKS)) {
            checkFaketime();
            libraries.add(FAKETIME_LIBRARY);
        }
        if (features.contains(TestbedFeature.SLOW_SYNC)) {
            libraries.add(Commands.compileResource(
                    PreloadedFaults.class, "slow_sync.c", directory.resolve("slow_sync.so"), "-shared", "-fPIC"));
        }
    }

    @Override
    public Host createHost(int nodeIndex) throws IOException, InterruptedException {
        return addLibraries(hosts.createHost(nodeIndex));
    }

    Host addLibraries(Host host) throws IOException {
        setClockOffset(host.address(), Duration.ZERO);
        return host.appendPrefix(List.of(
                "env",
                "LD_PRELOAD=" + String.join(":", libraries),
                "SLOW_SYNC_FILE=" + getControlFile(host.address(), "slow"),
                "FAKETIME_TIMESTAMP_FILE=" + getControlFile(host.address(), "clock"),
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
                "NO_FAKE_STAT=1"));
    }

    /** Makes the node's wall clock jump, within two seconds, to the true time plus {@code offset}. */
    public void setClockOffset(NodeAddress node, Duration offset) throws IOException {
        writeControlFile(node, "clock", "%+d\n".formatted(offset.toSeconds()));
    }

    public void delaySyncs(NodeAddress node) throws IOException {
        Files.createFile(getControlFile(node, "slow"));
    }

    /** Limits the node's synchronous writes, which are those to its log, until {@link #restoreSyncs}. */
    public void limitDisk(NodeAddress node, int megabytesPerSecond) throws IOException {
        writeControlFile(node, "slow", megabytesPerSecond + "\n");
    }

    public void restoreSyncs(NodeAddress node) throws IOException {
        Files.delete(getControlFile(node, "slow"));
    }

    private void writeControlFile(NodeAddress node, String extension, String text) throws IOException {
        Path temporary = Files.writeString(getControlFile(node, "next"), text);
        Files.move(temporary, getControlFile(node, extension), StandardCopyOption.ATOMIC_MOVE);
    }

    private Path getControlFile(NodeAddress node, String extension) {
        return directory.resolve(".%s-%d.%s".formatted(node.host(), node.port(), extension));
    }

    /** The dynamic linker only warns about a missing library, which would leave the clocks silently correct. */
    private static void checkFaketime() throws IOException, InterruptedException {
        String output =
                Commands.run("env", "LD_PRELOAD=" + FAKETIME_LIBRARY, "FAKETIME=2001-06-01 00:00:00", "date", "+%Y");
        if (!output.strip().equals("2001")) {
            throw new IllegalStateException("clock faults need the package libfaketime: " + output.strip());
        }
    }
}
